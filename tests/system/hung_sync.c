/* Preloaded, it makes fsync and fdatasync block while the file that HUNG_SYNC_MARKER names exists. */
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int call_when_unblocked(long number, int descriptor) {
  while (access(getenv("HUNG_SYNC_MARKER"), F_OK) == 0) usleep(100000);
  return (int)syscall(number, descriptor);
}

int fsync(int descriptor) { return call_when_unblocked(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return call_when_unblocked(SYS_fdatasync, descriptor); }
