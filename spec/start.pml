/* One unit, cycle by cycle, with controllers whose outputs are late or lost.

   Properties, as assertions:
   - No controller starts from its own regulator state while a peer continues to drive.
   - With PRIVATE_VERSIONS: a controller drives only for a bounded time with a version that nobody else has heard.

   In any cycle, any controller may pause, lack samples, receive nothing, or have all its outputs arrive too late or
   never, and the witness may be missing. Loss that affects only some of a controller's inputs, or only some receivers of
   its outputs, is not modelled: it can form a partition, in which both sides drive. The conditions on the setpoint,
   which cycle.pml covers, always hold.

   Each BREAK_ macro removes one rule, and must make the search fail. */

/* Joining. */
#define INITIAL_CONTROLLER 0
#include "common.pml"

#define SILENCE_LIMIT 3
/* The bridge count, at most 7. */
#ifndef LISTENING_CYCLES
#define LISTENING_CYCLES 4
#endif
#ifndef UNHEARD_LIMIT
#define UNHEARD_LIMIT LISTENING_CYCLES
#endif
/* Stands for kSetpointLifespanCycles. */
#define LIFESPAN_CYCLES 1

/* What arrived in time from the previous cycle. The witness shows a command if a driving peer's state arrived. */
bool has_witness;
byte heard_driver_count, heard_joiner_count;
/* Controllers that are unheard and whose probe was witnessed less than LISTENING_CYCLES ago. */
byte ended_probe_count;

/* In this cycle. */
bool has_started, has_continued;
/* The cycles for which one controller has driven with a write that only it received; 0 if none does. */
byte private_version_cycles;
/* The next controller to run in this cycle. */
byte turn = CONTROLLER_COUNT;

/* The running controller, unpacked; all zero between steps. While it drives, cycle_count is
   Replica::unheard_cycle_count_, and otherwise the length of its standstill. */
bool is_driving, is_probing, is_heard, has_private_version;
byte cycle_count, silent_cycles, unshared_cycles;
/* Its peers' Standstill::probe_cycles, as the cycles that remain. A peer that missed the witness listens for longer. */
byte probe_cycles;
/* Its inputs. */
bool is_receiving, has_sample;

hidden byte loop_index;

inline unpack_controller(word) {
  cycle_count = GET_FIELD(word, 0, 3);
  silent_cycles = GET_FIELD(word, 3, 2);
  unshared_cycles = GET_FIELD(word, 5, 2);
  is_driving = GET_FIELD(word, 7, 1);
  is_probing = GET_FIELD(word, 8, 1);
  is_heard = GET_FIELD(word, 9, 1);
  has_private_version = GET_FIELD(word, 10, 1);
  probe_cycles = GET_FIELD(word, 11, 3)
}

#define PACKED_CONTROLLER \
  (cycle_count | silent_cycles << 3 | unshared_cycles << 5 | is_driving << 7 | is_probing << 8 | is_heard << 9 | \
   has_private_version << 10 | probe_cycles << 11)

#define RECEIVES_WITNESS (is_receiving && has_witness)
hidden byte has_driving_peer, are_all_present;

/* A joiner drops its private version, as register.pml shows. */
inline stop_driving() {
  is_driving = false;
  cycle_count = 0;
  silent_cycles = 0;
  unshared_cycles = 0;
  private_version_cycles = (has_private_version -> 0 : private_version_cycles);
  has_private_version = false
}

/* Replica::detect_isolation. */
inline continue_driving() {
  silent_cycles = (has_driving_peer || RECEIVES_WITNESS -> 0 : silent_cycles + 1);
#ifndef BREAK_UNHEARD_KEEPS_DRIVING
  cycle_count = (has_driving_peer || RECEIVES_WITNESS && heard_driver_count > 0 -> 0 : cycle_count + 1);
#endif
#ifndef BREAK_NO_UNSHARED_LIMIT
  unshared_cycles = unshared_cycles + (has_private_version && has_driving_peer);
#endif
  if
  :: !has_sample || silent_cycles == SILENCE_LIMIT || cycle_count == UNHEARD_LIMIT ||
         unshared_cycles > LIFESPAN_CYCLES ->
     stop_driving()
  :: else -> has_continued = true
  fi
}

/* Replica::update_standstill. */
inline update_standstill() {
  if
  :: RECEIVES_WITNESS && heard_driver_count > 0 -> cycle_count = 0
#ifndef BREAK_DEAF_KEEPS_LISTENING
  :: !RECEIVES_WITNESS && !has_sample -> cycle_count = 0
#endif
  :: else -> cycle_count = MIN(cycle_count + (cycle_count > 0 || RECEIVES_WITNESS), LISTENING_CYCLES)
  fi
}

/* Replica::can_start. */
#ifdef BREAK_NO_PROBE
#define IS_PROBE_CONFIRMED true
#else
#define IS_PROBE_CONFIRMED (is_probing && is_heard)
#endif
#ifdef BREAK_IGNORE_ENDED_PROBES
#define HAS_UNHEARD_DRIVER false
#else
#define HAS_UNHEARD_DRIVER (ended_probe_count > (probe_cycles > 0 && !is_heard))
#endif
#define CAN_START (has_sample && RECEIVES_WITNESS && IS_PROBE_CONFIRMED && \
                   (are_all_present || cycle_count == LISTENING_CYCLES && !HAS_UNHEARD_DRIVER))

/* Replica::begin_cycle. */
inline begin_cycle(was_paused, is_shadow_matching) {
  has_driving_peer = is_receiving && heard_driver_count > (is_driving && is_heard);
  are_all_present = heard_joiner_count - (!is_driving && is_heard) == CONTROLLER_COUNT - 1;
  if
  :: was_paused -> stop_driving()
  :: !was_paused && is_driving -> continue_driving()
  :: else
  fi;
  if
  :: !is_driving && has_driving_peer -> cycle_count = 0; is_driving = is_shadow_matching
  :: !is_driving && !has_driving_peer ->
     update_standstill();
     if
     :: CAN_START -> cycle_count = 0; is_driving = true; has_started = true
     :: else
     fi
  :: else
  fi;
  probe_cycles = (is_heard -> (has_witness && is_probing -> LISTENING_CYCLES - 1 : 0) : MAX(probe_cycles, 1) - 1);
  is_probing = !is_driving && !(has_driving_peer && has_sample)
}

inline run_controller() {
  d_step { unpack_controller(controllers[turn]) }
  if
  :: skip
  :: is_receiving = true
  :: is_receiving = true; has_sample = true
  fi;
  if
  :: d_step { begin_cycle(true, false) }
  :: d_step { begin_cycle(false, false) }
  :: d_step { has_sample && !is_driving && heard_driver_count > 0 -> begin_cycle(false, true) }
  fi;
  if
  :: is_heard = true
  :: is_heard = false; is_probing = false
#ifdef PRIVATE_VERSIONS
  :: is_driving && private_version_cycles == 0 -> is_heard = false; has_private_version = true
#endif
  fi;
  d_step {
    printf("controller: driving %d, heard %d, receiving %d, count %d\n", is_driving, is_heard, is_receiving,
           cycle_count);
    if
    :: has_private_version && is_heard -> has_private_version = false; unshared_cycles = 0; private_version_cycles = 0
    :: has_private_version && !is_heard -> private_version_cycles++
    :: else
    fi;
    assert(!(has_started && has_continued));
    assert(private_version_cycles <= (LIFESPAN_CYCLES + 1) * LISTENING_CYCLES);
    controllers[turn] = PACKED_CONTROLLER;
    turn++;
    sort_controllers(turn);
    unpack_controller(0);
    is_receiving = false;
    has_sample = false
  }
}

inline end_cycle() {
  heard_driver_count = 0;
  heard_joiner_count = 0;
  ended_probe_count = 0;
  for (loop_index : 0 .. CONTROLLER_COUNT - 1) {
    unpack_controller(controllers[loop_index]);
    heard_driver_count = MIN(heard_driver_count + (is_heard && is_driving), 2);
    heard_joiner_count = heard_joiner_count + (is_heard && !is_driving);
    ended_probe_count = MIN(ended_probe_count + (probe_cycles > 0 && !is_heard), 2)
  }
  unpack_controller(0);
  has_started = false;
  has_continued = false;
  turn = 0
}

active proctype run_unit() {
  do
  :: atomic { turn < CONTROLLER_COUNT -> run_controller() }
  :: atomic {
       d_step { turn == CONTROLLER_COUNT -> end_cycle() }
       if
       :: has_witness = false
       :: has_witness = true
       fi;
       printf("cycle: witness %d\n", has_witness)
     }
  od
}
