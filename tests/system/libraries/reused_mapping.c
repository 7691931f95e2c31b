/* Preloaded, it maps the range that a moving mremap has freed, as another thread can, and creates the file
   REUSED_MAPPING_MARKER. A munmap that overlaps such a range aborts the process. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { MAX_RANGE_COUNT = 16 };

static struct {
  char* start;
  size_t size;
} ranges[MAX_RANGE_COUNT];
static _Atomic int range_count;

/* The program moves its segments only if MADV_HUGEPAGE succeeds, which depends on the kernel's configuration. */
int madvise(void* address, size_t size, int advice) {
  return advice == MADV_HUGEPAGE ? 0 : (int)syscall(SYS_madvise, address, size, advice);
}

void* mremap(void* source, size_t old_size, size_t new_size, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  void* const target = (flags & MREMAP_FIXED) != 0 ? va_arg(arguments, void*) : NULL;
  va_end(arguments);
  void* const result = (void*)syscall(SYS_mremap, source, old_size, new_size, flags, target);
  if (target == NULL || result == MAP_FAILED || range_count == MAX_RANGE_COUNT) return result;
  if (mmap(source, old_size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0) == source) {
    ranges[range_count].start = source;
    ranges[range_count].size = old_size;
    ++range_count;
    close(creat(getenv("REUSED_MAPPING_MARKER"), 0600));
  }
  return result;
}

int munmap(void* address, size_t size) {
  char* const start = address;
  for (int index = 0; index < range_count; ++index) {
    if (start < ranges[index].start + ranges[index].size && ranges[index].start < start + size) abort();
  }
  return (int)syscall(SYS_munmap, address, size);
}
