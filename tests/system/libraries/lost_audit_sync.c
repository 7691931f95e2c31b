/* Preloaded, it fails one fdatasync of an audit file with EIO. The file that LOST_SYNC_TRIGGER names requests that. It
   is replaced by a hard link to the audit file, named LOST_SYNC_TRIGGER.SIZE with the file's size at that time. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
  char name[4096];
  char path[4096] = {0};
  struct stat status;
  snprintf(name, sizeof name, "/proc/self/fd/%d", descriptor);
  if (readlink(name, path, sizeof path - 1) <= 0 || !strstr(path, "/operator/audit/") ||
      unlink(getenv("LOST_SYNC_TRIGGER")) != 0 || fstat(descriptor, &status) != 0)
    return (int)syscall(SYS_fdatasync, descriptor);
  snprintf(name, sizeof name, "%s.%lld", getenv("LOST_SYNC_TRIGGER"), (long long)status.st_size);
  if (link(path, name) != 0) abort();
  errno = EIO;
  return -1;
}
