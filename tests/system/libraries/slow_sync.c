/* Preloaded, it makes each fdatasync take 150 ms longer while the file that SLOW_SYNC_MARKER names exists. */
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
  if (access(getenv("SLOW_SYNC_MARKER"), F_OK) == 0) usleep(150000);
  return (int)syscall(SYS_fdatasync, descriptor);
}
