/* Preloaded or linked, it kills the process group or fails the call at one file-system call. Only calls on a path below
   the absolute path FILE_FAULT_ROOT count. A call's name is its function and that relative path, with # for each number
   and checksum, such as "rename nodes/archive#/records/u#_s#_#.dat".

   FILE_FAULT_LOG     A file to which the name of each call is appended.
   FILE_FAULT_CALL    The name of the call that gets the fault, or * for any.
   FILE_FAULT_INDEX   The number of such calls that precede it, in this process and those that it forks.
   FILE_FAULT_ERRNO   The call fails with this number. With 0 the process group is killed instead.
   FILE_FAULT_GATE    Optional. Calls count only once this file exists.
   FILE_FAULT_MARKER  A file that is created at the fault. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int* call_count;

__attribute__((constructor)) void reset_file_fault(void) {
  call_count = mmap(NULL, sizeof *call_count, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
}

static void append_text(const char* path, const char* text) {
  const long file = syscall(SYS_openat, AT_FDCWD, path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666);
  syscall(SYS_write, file, text, strlen(text));
  syscall(SYS_close, file);
}

static void format_name(const char* function, const char* path, char* name) {
  name += sprintf(name, "%s ", function);
  while (*path != '\0') {
    const size_t word_size = strspn(path, "0123456789abcdef");
    const size_t size = word_size >= 32 ? word_size : strspn(path, "0123456789");
    *name++ = size > 0 ? '#' : *path;
    path += size > 0 ? size : 1;
  }
  *name = '\0';
}

/* `path` is relative to `descriptor`. If it is null, the call is on `descriptor` itself. */
static int has_fault(const char* function, int descriptor, const char* path) {
  const char* const root = getenv("FILE_FAULT_ROOT");
  if (root == NULL || call_count == NULL) return 0;
  const int old_errno = errno;
  const char* const gate = getenv("FILE_FAULT_GATE");
  if (gate != NULL && syscall(SYS_faccessat, AT_FDCWD, gate, F_OK) != 0) return errno = old_errno, 0;
  char full_path[2 * PATH_MAX] = {0};
  char name[2 * PATH_MAX + 32];
  if (path == NULL || path[0] != '/') {
    sprintf(name, descriptor == AT_FDCWD ? "/proc/self/cwd" : "/proc/self/fd/%d", descriptor);
    syscall(SYS_readlinkat, AT_FDCWD, name, full_path, PATH_MAX - 1);
    if (path != NULL) strcat(full_path, "/");
  }
  if (path != NULL) strncat(full_path, path + (strncmp(path, "./", 2) == 0 ? 2 : 0), PATH_MAX - 1);
  errno = old_errno;
  const size_t root_size = strlen(root);
  if (strncmp(full_path, root, root_size) != 0 || strchr("/", full_path[root_size]) == NULL) return 0;
  format_name(function, full_path[root_size] == '/' ? full_path + root_size + 1 : ".", name);
  const char* const call = getenv("FILE_FAULT_CALL");
  const int is_selected = call != NULL && (strcmp(call, "*") == 0 || strcmp(call, name) == 0) &&
                          __atomic_fetch_add(call_count, 1, __ATOMIC_SEQ_CST) == atoi(getenv("FILE_FAULT_INDEX"));
  if (getenv("FILE_FAULT_LOG") != NULL) append_text(getenv("FILE_FAULT_LOG"), strcat(name, "\n"));
  if (!is_selected) return errno = old_errno, 0;
  append_text(getenv("FILE_FAULT_MARKER"), name);
  errno = atoi(getenv("FILE_FAULT_ERRNO"));
  if (errno == 0) kill(0, SIGKILL);
  return 1;
}

#define CALL_NEXT(function, ...) ((__typeof__(&function))dlsym(RTLD_NEXT, #function))(__VA_ARGS__)

#define INTERCEPT(type, function, descriptor, path, parameters, ...) \
  type function parameters { return has_fault(#function, descriptor, path) ? -1 : CALL_NEXT(function, __VA_ARGS__); }

static int open_at(int directory, const char* path, int flags, va_list arguments) {
  const int creates = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
  const unsigned mode = creates ? va_arg(arguments, unsigned) : 0;
  if (has_fault(creates ? "create" : "open", directory, path)) return -1;
  return (int)syscall(SYS_openat, directory, path, flags, mode);
}

int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int result = open_at(AT_FDCWD, path, flags, arguments);
  va_end(arguments);
  return result;
}

int openat(int directory, const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int result = open_at(directory, path, flags, arguments);
  va_end(arguments);
  return result;
}

INTERCEPT(int, stat, AT_FDCWD, path, (const char* path, struct stat* status), path, status)
INTERCEPT(int, lstat, AT_FDCWD, path, (const char* path, struct stat* status), path, status)
INTERCEPT(ssize_t, read, file, NULL, (int file, void* data, size_t size), file, data, size)
INTERCEPT(ssize_t, pread, file, NULL, (int file, void* data, size_t size, off_t offset), file, data, size, offset)
INTERCEPT(ssize_t, write, file, NULL, (int file, const void* data, size_t size), file, data, size)
INTERCEPT(ssize_t, pwrite, file, NULL, (int file, const void* data, size_t size, off_t at), file, data, size, at)
INTERCEPT(ssize_t, sendfile, file, NULL, (int file, int source, off_t* at, size_t size), file, source, at, size)
INTERCEPT(int, ftruncate, file, NULL, (int file, off_t size), file, size)
INTERCEPT(int, fsync, file, NULL, (int file), file)
INTERCEPT(int, fdatasync, file, NULL, (int file), file)
INTERCEPT(int, mkdir, AT_FDCWD, path, (const char* path, mode_t mode), path, mode)
INTERCEPT(int, rmdir, AT_FDCWD, path, (const char* path), path)
INTERCEPT(int, remove, AT_FDCWD, path, (const char* path), path)
INTERCEPT(int, unlink, AT_FDCWD, path, (const char* path), path)
INTERCEPT(int, unlinkat, directory, path, (int directory, const char* path, int flags), directory, path, flags)
INTERCEPT(int, rename, AT_FDCWD, path, (const char* source, const char* path), source, path)
INTERCEPT(int, link, AT_FDCWD, path, (const char* source, const char* path), source, path)
INTERCEPT(int, symlink, AT_FDCWD, path, (const char* target, const char* path), target, path)
INTERCEPT(int, linkat, directory, path, (int from, const char* source, int directory, const char* path, int flags),
          from, source, directory, path, flags)
