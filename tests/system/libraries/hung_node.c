/* Preloaded, it makes the process of u01.c1 hang at its start if it can delete the file HUNG_NODE_MARKER. With
 * HUNG_NODE_FIFO it only waits in open() for a writer of that FIFO. */
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

/* From sys/prctl.h, which declares prctl() as variadic. */
enum { kSetName = 15 };

int prctl(int option, unsigned long second, unsigned long third, unsigned long fourth, unsigned long fifth) {
  const int hangs = option == kSetName && strcmp((const char*)second, "peerex:u01.c1") == 0 &&
                    unlink(getenv("HUNG_NODE_MARKER")) == 0;
  const char* const fifo_path = getenv("HUNG_NODE_FIFO");
  if (hangs && fifo_path) close(open(fifo_path, O_RDONLY));
  while (hangs && !fifo_path) pause();
  return syscall(SYS_prctl, option, second, third, fourth, fifth);
}
