/* One request in the four request tables, cycle by cycle, after overlapping attempts have given it two versions.

   Properties, as assertions:
   - Once three controllers have voted for a version, at most one answering controller lacks it, so every quorum read
     returns it. The one exception: the lower version may win a dispute that times out after a lost disk.
   - Any three controllers that hear each other and have different entries can change one of them.

   Any page, digest, write or vote may be lost in any cycle, and a sync takes any time. Restarts are unlimited. So are
   lost disks, but the next one is lost only after the previous one's controller has caught up and synced.

   The step count of a dispute is arbitrary, because other requests advance it. An entry on an intact disk, unless its
   controller has voted for it, may be provisional or not in any cycle. The higher version's write is contended, as
   register.pml shows.

   Each BREAK_ macro removes one rule, and must make the search fail. */

/* Caught up, with no entry. */
#define INITIAL_CONTROLLER 0
#include "controllers.pml"

#ifndef VOTE_WINDOW_CYCLES
#define VOTE_WINDOW_CYCLES 2
#endif
#ifndef UNSETTLED_CYCLES
#define UNSETTLED_CYCLES VOTE_WINDOW_CYCLES
#endif

#define NO_ENTRY 0
#define LOW_VERSION 1
#define HIGH_VERSION 2

/* The tables at the end of the previous cycle, and the provisional entry of the controller that lost its disk. */
byte low_count, high_count, provisional_entry;

/* One arbitrary vote window is observed: its version and the cycles that remain of it. */
byte voted_version, window_cycles;
#define IS_COMMITTED (voted_version != NO_ENTRY && window_cycles == 0)
bool is_high_applied;

/* The controller that lost its disk goes down through these phases. RESTARTED and SYNCED last until the cycle ends. */
#define RECOVERED 0
#define SYNCED 1
#define CAUGHT_UP 2
#define CATCHING_UP 3
#define RESTARTED 4
byte recovery_phase;
bool can_catch_up, is_entry_established;

/* The next controller to run in this cycle. */
byte turn;

/* The running controller, unpacked; all zero between steps. is_matched is its bit in the
   TableReplicator::matched_peer_mask_ of the controller that lost its disk. */
byte entry, disk_entry, unsettled_cycles;
bool has_voted, has_lost_disk, is_matched;

hidden byte loop_index, recovering_entry, match_count, vote_count, lacking_count;

inline unpack_controller(word) {
  entry = GET_FIELD(word, 0, 2);
  disk_entry = GET_FIELD(word, 2, 2);
  unsettled_cycles = GET_FIELD(word, 4, 2);
  has_voted = GET_FIELD(word, 6, 1);
  has_lost_disk = GET_FIELD(word, 7, 1);
  is_matched = GET_FIELD(word, 8, 1)
}

#define PACKED_CONTROLLER \
  (entry | disk_entry << 2 | unsettled_cycles << 4 | has_voted << 6 | has_lost_disk << 7 | is_matched << 8)

/* TableReplicator::resolve_dispute. Each condition is true if any subset of the peers' pages causes the change. */
#ifdef BREAK_YIELD_TO_ONE_PEER
#define OUTVOTING_COUNT 1
#else
#define OUTVOTING_COUNT 2
#endif
#if defined(BREAK_COUNT_PROVISIONAL_LOW)
#define COUNTED_PROVISIONAL_ENTRY LOW_VERSION
#elif defined(BREAK_COUNT_PROVISIONAL_HIGH)
#define COUNTED_PROVISIONAL_ENTRY HIGH_VERSION
#else
#define COUNTED_PROVISIONAL_ENTRY NO_ENTRY
#endif
#define CAN_OUTVOTE(version, count, provisional) \
  ((count) - ((provisional) == version && version != COUNTED_PROVISIONAL_ENTRY) >= OUTVOTING_COUNT)
#if defined(BREAK_NO_DISPUTE_TIMEOUT)
#define CAN_TIME_OUT(count, is_provisional) ((is_provisional) && (count) > 0)
#elif defined(BREAK_PROVISIONAL_KEEPS_HIGH)
#define CAN_TIME_OUT(count, is_provisional) ((count) >= OUTVOTING_COUNT)
#else
#define CAN_TIME_OUT(count, is_provisional) ((count) >= OUTVOTING_COUNT || (is_provisional) && (count) > 0)
#endif

#ifdef BREAK_VOTED_ENTRY_TURNS_PROVISIONAL
#define MAY_BE_PROVISIONAL true
#else
#define MAY_BE_PROVISIONAL (!has_voted || has_lost_disk || entry != voted_version)
#endif

inline replace_entry(version) {
  entry = version;
  is_entry_established = is_entry_established && !has_lost_disk;
  unsettled_cycles = UNSETTLED_CYCLES
}

inline update_entry() {
  if
  :: skip
  /* A gateway's write, a peer's page or a setpoint. */
  :: entry == NO_ENTRY -> entry = LOW_VERSION
  :: entry == NO_ENTRY -> entry = HIGH_VERSION
  /* SetpointStore::set_target. */
  :: entry == LOW_VERSION && is_high_applied -> entry = HIGH_VERSION
  :: entry == LOW_VERSION && CAN_OUTVOTE(HIGH_VERSION, high_count, provisional_entry) -> replace_entry(HIGH_VERSION)
  :: entry == HIGH_VERSION && CAN_OUTVOTE(LOW_VERSION, low_count, provisional_entry) -> replace_entry(LOW_VERSION)
  /* The search leaves out the exception to the first property. */
  :: entry == HIGH_VERSION && CAN_TIME_OUT(low_count, MAY_BE_PROVISIONAL) &&
         (voted_version != HIGH_VERSION || recovery_phase == RECOVERED) ->
     replace_entry(LOW_VERSION)
  fi
}

/* A controller receives nothing in the cycle of its restart, and then does not vote for a vote window. */
inline restart_controller() {
  entry = disk_entry;
  if
#ifdef BREAK_RESTART_ESTABLISHES_ENTRY
  :: has_lost_disk -> recovery_phase = RESTARTED; is_entry_established = entry != NO_ENTRY
#else
  :: has_lost_disk -> recovery_phase = RESTARTED
#endif
  :: else
  fi;
  unsettled_cycles = VOTE_WINDOW_CYCLES
}

#define IS_CATCHING_UP (has_lost_disk && recovery_phase >= CATCHING_UP)

inline run_controller() {
  d_step { unpack_controller(controllers[turn]) }
  if
  :: d_step {
       recovery_phase == RECOVERED ->
       has_lost_disk = true;
       has_voted = has_voted && window_cycles > 0;
       disk_entry = NO_ENTRY;
       restart_controller()
     }
  :: d_step { restart_controller() }
  :: if
     :: skip
     :: IS_CATCHING_UP && can_catch_up -> recovery_phase = CAUGHT_UP
     fi;
     update_entry();
     has_voted = has_voted ||
         window_cycles > 0 && entry == voted_version && disk_entry == entry && unsettled_cycles == 0 && !has_lost_disk;
     if
     :: skip
     :: disk_entry != entry -> disk_entry = entry
     :: d_step {
          has_lost_disk && recovery_phase == CAUGHT_UP ->
          disk_entry = entry;
          has_lost_disk = false;
          has_voted = has_voted || IS_COMMITTED && voted_version == HIGH_VERSION && entry == HIGH_VERSION;
          recovery_phase = SYNCED
        }
     fi
  fi;
  d_step {
    printf("controller: entry %d, disk %d, voted %d, catching up %d\n", entry, disk_entry, has_voted, IS_CATCHING_UP);
    unsettled_cycles = (IS_COMMITTED || has_voted || window_cycles == 1 -> 0 : MAX(unsettled_cycles, 1) - 1);
    controllers[turn] = PACKED_CONTROLLER;
    turn++;
    sort_controllers(turn);
    unpack_controller(0)
  }
}

inline count_entries() {
  low_count = 0;
  high_count = 0;
  vote_count = 0;
  lacking_count = 0;
  for (loop_index : 0 .. CONTROLLER_COUNT - 1) {
    unpack_controller(controllers[loop_index]);
    low_count = low_count + (entry == LOW_VERSION);
    high_count = high_count + (entry == HIGH_VERSION);
    vote_count = vote_count + has_voted;
    lacking_count = lacking_count + (entry != voted_version && !IS_CATCHING_UP);
    recovering_entry = (has_lost_disk -> entry : recovering_entry)
  }
  provisional_entry = (recovery_phase >= CATCHING_UP && !is_entry_established -> recovering_entry : NO_ENTRY)
}

/* The three peers of the unpacked controller. */
#define PEER_LOW_COUNT (low_count - (entry == LOW_VERSION))
#define PEER_HIGH_COUNT (high_count - (entry == HIGH_VERSION))
#define PEER_PROVISIONAL_ENTRY (has_lost_disk -> NO_ENTRY : provisional_entry)

inline check_dispute_progress() {
  assert(PEER_LOW_COUNT + PEER_HIGH_COUNT < QUORUM_SIZE || PEER_LOW_COUNT == 0 || PEER_HIGH_COUNT == 0 ||
         CAN_OUTVOTE(HIGH_VERSION, PEER_HIGH_COUNT, PEER_PROVISIONAL_ENTRY) ||
         CAN_OUTVOTE(LOW_VERSION, PEER_LOW_COUNT, PEER_PROVISIONAL_ENTRY) ||
         CAN_TIME_OUT(PEER_LOW_COUNT, PEER_PROVISIONAL_ENTRY == HIGH_VERSION))
}

inline end_cycle() {
  count_entries();
  match_count = 0;
  for (loop_index : 0 .. CONTROLLER_COUNT - 1) {
    unpack_controller(controllers[loop_index]);
    check_dispute_progress();
    /* TableReplicator::update_catch_up. */
    is_matched = recovery_phase >= CATCHING_UP && !has_lost_disk &&
        (is_matched && recovery_phase != RESTARTED || entry == recovering_entry);
    match_count = match_count + is_matched;
    /* After the window, only MAY_BE_PROVISIONAL reads has_voted. */
    has_voted = has_voted && (window_cycles != 1 || vote_count >= QUORUM_SIZE && voted_version == HIGH_VERSION);
    controllers[loop_index] = PACKED_CONTROLLER
  }
  recovery_phase = (recovery_phase == SYNCED -> RECOVERED : MIN(recovery_phase, CATCHING_UP));
#ifdef BREAK_CATCH_UP_WITH_ONE_PEER
  can_catch_up = match_count >= 1;
#else
  can_catch_up = match_count >= QUORUM_SIZE - 1;
#endif
  voted_version = (window_cycles == 1 && vote_count < QUORUM_SIZE -> NO_ENTRY : voted_version);
  window_cycles = MAX(window_cycles, 1) - 1;
  assert(!IS_COMMITTED || lacking_count <= CONTROLLER_COUNT - QUORUM_SIZE);
#ifdef BREAK_APPLY_BEFORE_SYNC
  is_high_applied = is_high_applied || high_count >= QUORUM_SIZE;
#else
  is_high_applied = IS_COMMITTED && voted_version == HIGH_VERSION;
#endif
  sort_controllers(CONTROLLER_COUNT);
  unpack_controller(0);
  turn = 0
}

active proctype run_unit() {
  do
  :: atomic { turn < CONTROLLER_COUNT -> run_controller() }
  :: atomic {
       d_step { turn == CONTROLLER_COUNT -> end_cycle() }
       if
       :: skip
       :: voted_version == NO_ENTRY -> voted_version = LOW_VERSION; window_cycles = VOTE_WINDOW_CYCLES + 1
       :: voted_version == NO_ENTRY -> voted_version = HIGH_VERSION; window_cycles = VOTE_WINDOW_CYCLES + 1
       fi;
       printf("cycle: version %d, window %d\n", voted_version, window_cycles)
     }
  od
}
