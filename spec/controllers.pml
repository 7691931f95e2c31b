/* The state of four equal controllers. Define INITIAL_CONTROLLER first. */

#include "common.pml"

#define GET_FIELD(word, offset, width) (((word) >> (offset)) & ((1 << (width)) - 1))

/* Each controller is packed into one word. No rule depends on a controller's identity, so the words are kept sorted,
   which makes the state space up to 24 times smaller. */
int controllers[CONTROLLER_COUNT] = INITIAL_CONTROLLER;

hidden int swapped_word;
hidden byte sort_pass, sort_index;

/* Sorts the first `count` controllers. Use it inside d_step. */
inline sort_controllers(count) {
  for (sort_pass : 2 .. count) {
    for (sort_index : 1 .. count - 1) {
      if
      :: controllers[sort_index - 1] > controllers[sort_index] ->
         swapped_word = controllers[sort_index];
         controllers[sort_index] = controllers[sort_index - 1];
         controllers[sort_index - 1] = swapped_word
      :: else
      fi
    }
  }
  skip
}
