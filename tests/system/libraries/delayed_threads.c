/* Preloaded, it delays the start of each thread by 3 s in the process whose standard error is the file
   DELAYED_THREADS_LOG. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

struct ThreadStart {
  void* (*function)(void*);
  void* argument;
};

static void* run_after_delay(void* pointer) {
  const struct ThreadStart start = *(struct ThreadStart*)pointer;
  free(pointer);
  struct stat log, own;
  if (stat(getenv("DELAYED_THREADS_LOG"), &log) == 0 && fstat(STDERR_FILENO, &own) == 0 && log.st_ino == own.st_ino)
    sleep(3);
  return start.function(start.argument);
}

int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*function)(void*), void* argument) {
  __typeof__(pthread_create)* create_thread = dlsym(RTLD_NEXT, "pthread_create");
  struct ThreadStart* start = malloc(sizeof *start);
  *start = (struct ThreadStart){function, argument};
  return create_thread(thread, attributes, run_after_delay, start);
}
