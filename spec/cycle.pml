/* One unit, cycle by cycle, around one write that replaces the setpoint OLD by NEW.

   Property: from the moment at which a gateway could acknowledge, no controller drives with OLD.

   Any message may be lost, and any controller or bridge may pause or restart, any number of times. One voter may lose
   its disk. A node that is down looks like one that has just restarted and loses all its messages.

   Every way to drive with OLD follows the rules in src/nodes. The rest is more permissive than the code, which keeps
   the search small: a controller may start driving with NEW at any time, witnesses of a driving peer prevent no start,
   and an empty disk counts as an old one.

   Each BREAK_ macro removes one rule, and must make the search fail. */

/* Just booted, with OLD in its store. */
#define INITIAL_CONTROLLER 0
#include "controllers.pml"

#ifndef BRIDGE_COUNT
#define BRIDGE_COUNT 8
#endif
/* get_witness_run_length(). A restarted bridge's quarantine is no shorter. */
#define SILENCE_LIMIT MIN(BRIDGE_COUNT - 1, 3)
#ifndef STOP_LIMIT
#define STOP_LIMIT SILENCE_LIMIT
#endif
#ifndef SHADOW_MATCH_CYCLES
#define SHADOW_MATCH_CYCLES 3
#endif
#ifndef VOTE_WINDOW_CYCLES
#define VOTE_WINDOW_CYCLES 2
#endif
#ifndef MIN_LISTENING_CYCLES
#define MIN_LISTENING_CYCLES 3
#endif
/* The shortest interval that overlaps every witness run. The code listens for a whole round, which is no shorter. */
#ifndef LISTENING_CYCLES
#define LISTENING_CYCLES MAX(BRIDGE_COUNT - SILENCE_LIMIT + 1, MIN_LISTENING_CYCLES)
#endif

#define MAX_JOINING_CYCLES 3

#define OLD 0
#define NEW 1
/* The witness of a bridge that has restarted. */
#define NO_SETPOINT 2

/* What was published in the previous cycle. */
byte old_driver_count, old_joiner_count, witness;
/* And in the cycle before it, for Replica::follow_late_peers. */
bool had_old_driver;

/* Bit n: the bridge whose turn was n + 1 cycles ago can have OLD in its memory. */
#define ALL_BRIDGES_MASK ((1 << BRIDGE_COUNT) - 1)
byte old_bridge_mask = ALL_BRIDGES_MASK;

/* Replica::SilentRound of a controller that receives exactly the witnesses which carry OLD. */
byte old_run_cycles, old_gap_cycles;

bool has_lost_disk;
/* The gateway counts the votes of one window, which opens in any cycle. */
byte window_cycle_count;
bool is_acknowledged;
/* The next controller to run in this cycle. */
byte turn = CONTROLLER_COUNT;

/* The running controller, unpacked; all zero between steps. */
bit setpoint, disk;
bool is_driving, has_memory, has_synced_vote, has_witnessed_vote;
byte silent_cycles, witness_run_cycles, joining_cycles;

hidden byte loop_index, synced_vote_count, witnessed_vote_count;

inline unpack_controller(word) {
  silent_cycles = GET_FIELD(word, 0, 2);
  witness_run_cycles = GET_FIELD(word, 2, 2);
  joining_cycles = GET_FIELD(word, 4, 2);
  has_memory = GET_FIELD(word, 6, 1);
  is_driving = GET_FIELD(word, 7, 1);
  setpoint = GET_FIELD(word, 8, 1);
  disk = GET_FIELD(word, 9, 1);
  has_synced_vote = GET_FIELD(word, 10, 1);
  has_witnessed_vote = GET_FIELD(word, 11, 1)
}

#define PACKED_CONTROLLER \
  (silent_cycles | witness_run_cycles << 2 | joining_cycles << 4 | has_memory << 6 | \
   is_driving << 7 | setpoint << 8 | disk << 9 | has_synced_vote << 10 | has_witnessed_vote << 11)

inline stop_driving() {
  is_driving = false;
  silent_cycles = 0;
  witness_run_cycles = 0
}

/* Only a memory of OLD matters. A driving controller overwrites its store. */
inline start_driving(initial_setpoint) {
  stop_driving();
  is_driving = true;
  joining_cycles = 0;
  setpoint = initial_setpoint;
  has_memory = (setpoint == OLD);
  disk = MIN(disk, setpoint)
}

inline restart_controller() {
  stop_driving();
  setpoint = disk;
#ifdef BREAK_RESTART_TRUSTS_WITNESSES
  has_memory = (setpoint == OLD)
#else
  has_memory = false
#endif
}

inline inject_fault() {
  if
  :: skip
#ifdef BREAK_NO_REJOIN_GATE
  :: silent_cycles = 0
#endif
  :: d_step { stop_driving() } /* A pause, a clock step or a cycle without samples. */
  :: d_step { setpoint != disk || has_memory -> restart_controller() }
  :: d_step { !has_lost_disk && disk == NEW -> has_lost_disk = true; disk = OLD; restart_controller() }
  fi
}

/* Replica::begin_cycle, for a controller that loses every message which carries NEW. */
inline continue_with_old() {
  if
  :: witness != NEW || has_other_old_driver || has_old_quorum -> silent_cycles = 0
  :: else -> silent_cycles++
  fi;
  if
  :: silent_cycles == STOP_LIMIT -> stop_driving()
  :: else
  fi
}

#ifdef BREAK_COLD_START_WITH_TWO
#define START_QUORUM_SIZE 2
#else
#define START_QUORUM_SIZE QUORUM_SIZE
#endif

/* select_start_setpoint(). */
#ifdef BREAK_DROP_WITHOUT_WITNESSES
#define CAN_DROP_NEW true
#else
#define CAN_DROP_NEW (old_joiner_count == QUORUM_SIZE || witness == OLD && old_run_cycles == LISTENING_CYCLES)
#endif

/* Replica::follow_peers, with shadow computations that always match, and Replica::can_start. */
#define CAN_START_WITH_OLD \
  (has_other_old_driver && joining_cycles >= SHADOW_MATCH_CYCLES || \
   has_memory && (has_old_quorum || witness == OLD && old_run_cycles == LISTENING_CYCLES) || \
   (setpoint == OLD || CAN_DROP_NEW) && has_old_quorum && joining_cycles + 1 >= MIN_LISTENING_CYCLES)

/* Replica::follow_late_peers. */
#ifdef BREAK_LATE_PEER_WITHOUT_WITNESS
#define CAN_FOLLOW_LATE_OLD_PEER (had_old_driver && joining_cycles >= SHADOW_MATCH_CYCLES)
#else
#define CAN_FOLLOW_LATE_OLD_PEER (had_old_driver && joining_cycles >= SHADOW_MATCH_CYCLES && witness != NEW)
#endif

/* SetpointServer::send_reply. */
inline send_vote() {
#ifndef BREAK_VOTE_BEFORE_SYNC
  disk = NEW;
#endif
  has_synced_vote = true;
  has_witnessed_vote = has_witnessed_vote || witness_run_cycles == SILENCE_LIMIT
}

/* The previous cycle's messages without the running controller's own; all zero between steps. */
bool has_other_old_driver, has_old_quorum;

inline run_controller() {
  d_step {
    unpack_controller(controllers[turn]);
    has_other_old_driver = old_driver_count > (is_driving && setpoint == OLD);
    has_old_quorum = old_joiner_count + (is_driving || setpoint == NEW) >= START_QUORUM_SIZE
  }
  inject_fault();
  if
  :: d_step { is_driving && setpoint == OLD -> continue_with_old() }
  :: d_step { /* Replica::update_witness_run. */
       is_driving && setpoint == NEW ->
       witness_run_cycles =
         (witness == NEW || witness_run_cycles == SILENCE_LIMIT -> MIN(witness_run_cycles + 1, SILENCE_LIMIT) : 0)
     }
  :: !is_driving
  fi;
  if
  :: is_driving
  :: d_step { !is_driving && CAN_START_WITH_OLD -> start_driving(OLD) }
  :: d_step { !is_driving && CAN_FOLLOW_LATE_OLD_PEER -> start_driving(OLD) }
  :: d_step { !is_driving -> joining_cycles = MIN(joining_cycles + 1, MAX_JOINING_CYCLES) }
  :: d_step { !is_driving || setpoint == OLD -> start_driving(NEW) }
  fi;
  if
  :: d_step { window_cycle_count > 0 && is_driving && setpoint == NEW -> send_vote() }
  :: skip
  fi;
  d_step {
    printf("controller: driving %d, setpoint %d, disk %d, silent %d, witness run %d, joining %d, votes %d %d\n",
           is_driving, setpoint, disk, silent_cycles, witness_run_cycles, joining_cycles, has_synced_vote,
           has_witnessed_vote);
    assert(!(is_acknowledged && is_driving && setpoint == OLD));
    if
    :: is_acknowledged -> witness_run_cycles = 0; has_synced_vote = false; has_witnessed_vote = false
    :: else
    fi;
    /* Only a voter is made to wait in full, or to distrust the witnesses. */
    joining_cycles = (has_synced_vote || joining_cycles < 2 -> joining_cycles : MAX_JOINING_CYCLES);
    has_memory = has_memory || setpoint == OLD && !has_synced_vote && !is_acknowledged;
    controllers[turn] = PACKED_CONTROLLER;
    turn++;
    sort_controllers(turn);
    unpack_controller(0);
    has_other_old_driver = false;
    has_old_quorum = false
  }
}

#if defined(BREAK_NO_WITNESS_RUN)
#define IS_COMMITTED (synced_vote_count >= QUORUM_SIZE)
#elif defined(BREAK_QUORUM_OF_TWO)
#define IS_COMMITTED (witnessed_vote_count >= 2)
#else
#define IS_COMMITTED (synced_vote_count == CONTROLLER_COUNT || witnessed_vote_count >= QUORUM_SIZE)
#endif

/* Publishes the controllers' states and commands, and applies RequestQueue::is_committed. */
inline end_cycle() {
  had_old_driver = old_driver_count > 0;
  old_driver_count = 0;
  old_joiner_count = 0;
  synced_vote_count = 0;
  witnessed_vote_count = 0;
  for (loop_index : 0 .. CONTROLLER_COUNT - 1) {
    unpack_controller(controllers[loop_index]);
    old_driver_count = MIN(old_driver_count + (is_driving && setpoint == OLD), 2);
    old_joiner_count = MIN(old_joiner_count + (!is_driving && setpoint == OLD), QUORUM_SIZE);
    synced_vote_count = synced_vote_count + has_synced_vote;
    witnessed_vote_count = witnessed_vote_count + has_witnessed_vote
  }
  unpack_controller(0);
  witness = OLD;
  is_acknowledged = is_acknowledged || IS_COMMITTED;
  window_cycle_count = (is_acknowledged -> 0 : window_cycle_count)
}

/* A bridge that witnessed NEW goes back to OLD only by a restart or an expiry, and neither is complete this soon. */
#ifdef BREAK_NO_BRIDGE_QUARANTINE
#define QUARANTINE_MASK 0
#else
#define QUARANTINE_MASK ((1 << SILENCE_LIMIT) - 1)
#endif

inline publish_witness() {
  old_bridge_mask = old_bridge_mask | (old_driver_count > 0 -> ALL_BRIDGES_MASK - QUARANTINE_MASK : 0);
  if
  :: old_bridge_mask >> (BRIDGE_COUNT - 1) -> witness = OLD
  :: else -> witness = NO_SETPOINT
  fi;
  if
  :: skip
  :: !is_acknowledged -> witness = NEW
  fi;
  old_bridge_mask = (old_bridge_mask << 1 | (witness == OLD)) & ALL_BRIDGES_MASK;
  if
  :: witness == OLD -> old_run_cycles = MIN(old_run_cycles + old_gap_cycles + 1, LISTENING_CYCLES); old_gap_cycles = 0
  :: witness != OLD && old_run_cycles > 0 && old_gap_cycles + 1 < SILENCE_LIMIT -> old_gap_cycles++
  :: else -> old_run_cycles = 0; old_gap_cycles = 0
  fi
}

active proctype run_unit() {
end_window_closed:
  do
  :: atomic {
       turn < CONTROLLER_COUNT ->
       run_controller();
       if
       :: d_step { turn == CONTROLLER_COUNT -> end_cycle() }
       :: turn < CONTROLLER_COUNT
       fi
     }
  :: atomic {
       turn == CONTROLLER_COUNT && window_cycle_count <= VOTE_WINDOW_CYCLES ->
       publish_witness();
       if
       :: !is_acknowledged -> window_cycle_count++
       :: window_cycle_count == 0
       fi;
       printf("cycle: witness %d, window %d, acknowledged %d\n", witness, window_cycle_count, is_acknowledged);
       turn = 0
     }
  od
}
