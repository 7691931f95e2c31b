/* Preloaded, it makes each fdatasync take SLOW_SYNC_MS longer while the file that SLOW_SYNC_MARKER names exists. */
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
  if (access(getenv("SLOW_SYNC_MARKER"), F_OK) == 0) usleep(1000 * atoi(getenv("SLOW_SYNC_MS")));
  return (int)syscall(SYS_fdatasync, descriptor);
}
