/* Preloaded, it affects the calls on the files of operator/audit. They block while the file AUDIT_VOLUME.hung exists,
   and writes fail with ENOSPC while AUDIT_VOLUME.full does. AUDIT_VOLUME is an environment variable. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define NEXT(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static int has_marker(const char* state) {
  char path[4096];
  snprintf(path, sizeof path, "%s.%s", getenv("AUDIT_VOLUME"), state);
  return access(path, F_OK) == 0;
}

/* Returns whether the path is on the volume. */
static int wait_for_path(const char* path) {
  if (!strstr(path, "/operator/audit")) return 0;
  while (has_marker("hung")) usleep(10000);
  return 1;
}

static int wait_for_descriptor(int descriptor) {
  char link_path[64];
  char path[4096] = {0};
  snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
  return readlink(link_path, path, sizeof path - 1) > 0 && wait_for_path(path);
}

int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int mode = flags & O_CREAT ? va_arg(arguments, int) : 0;
  va_end(arguments);
  wait_for_path(path);
  return NEXT(open)(path, flags, mode);
}

int stat(const char* path, struct stat* status) {
  wait_for_path(path);
  return NEXT(stat)(path, status);
}

ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  if (!wait_for_descriptor(descriptor) || !has_marker("full")) return NEXT(pwrite)(descriptor, bytes, size, offset);
  errno = ENOSPC;
  return -1;
}

int fdatasync(int descriptor) {
  wait_for_descriptor(descriptor);
  return NEXT(fdatasync)(descriptor);
}
