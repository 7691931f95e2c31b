/* A PI regulator that executes the statement FAULT in its step function while CONDITION holds. */
#include <fenv.h>
#include <math.h>
#include <peerex/regulator.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>

#ifndef VERSION
#define VERSION PEEREX_REGULATOR_VERSION
#endif
#ifndef STATE_COUNT
#define STATE_COUNT 1
#endif
#ifndef ON_LOAD
#define ON_LOAD
#endif
#ifndef ON_RESET
#define ON_RESET
#endif
#ifndef CONDITION
#define CONDITION 0
#endif
#ifndef THREAD_FAULT
#define THREAD_FAULT
#endif
#ifndef FAULT
#define FAULT
#endif

const uint32_t peerex_regulator_version = VERSION;
const uint32_t peerex_regulator_state_count = STATE_COUNT;
double static_value;

__attribute__((constructor)) static void handle_load(void) { ON_LOAD; }

int is_process(const char* expected_name) {
  char name[16] = "";
  prctl(PR_GET_NAME, name);
  return strcmp(name, expected_name) == 0;
}

int overflow_stack(int depth) { return depth < 0 ? 0 : 1 + overflow_stack(depth + 1); }

static void* execute_thread_fault(void* argument) {
  THREAD_FAULT;
  return argument;
}

void run_faulty_thread(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, execute_thread_fault, NULL);
  pthread_join(thread, NULL);
}

void peerex_regulator_reset(const peerex_regulator_input* input, double command, double* state) {
  state[0] = command;
  ON_RESET;
}

double peerex_regulator_step(const peerex_regulator_input* input, double* state) {
  if (CONDITION) {
    FAULT;
  }
  const double error_pu = input->error_pu + input->stabiliser_pu;
  state[0] += 10 * input->cycle_s * error_pu;
  return 10 * error_pu + state[0];
}
