/* Starts in one unit, cycle by cycle, under partial and one-way cuts.

   A wrong start involves two controllers, so the model has the start rules of one, the joiner, and the stop rules of
   another, the peer. The other two controllers drive or join arbitrarily in each cycle. So do the joiner and the peer,
   wherever those rules do not constrain them. By symmetry, this covers every pair of the four.

   Properties, as assertions:
   - The joiner does not start beside a driving peer that it can detect: a driving state arrived in this step or the
     previous one, or any bridge has reported a command in the last round. An old state counts only if
     one of the other two controllers may have kept the peer driving.
   - Otherwise it starts beside a driving peer only if a partial cut hid from it the peer's last reason to drive, if the
     peer started in the previous cycle and its start is still pending, or if it repeats its own failed start.
   - With samples, witnesses of no command and two joining controllers, it starts within a round, whatever old states
     arrive and even if the first witness is missing. With old samples and no regulator state it starts in the second
     round, and not before.
   - It repeats a start that fails in the next cycle at once. After two failures, or one that took longer, it leaves
     the others a whole silent round.
   - With PRIVATE_VERSIONS: the peer drives only for a bounded time with a version that nobody else has heard.

   In each cycle, any state, command, probe, sample or witness may be lost for any subset of its receivers, any
   controller may pause, and the peer's state may be early, or late by any time. The conditions on the setpoint, which
   cycle.pml covers, always hold. Joining a peer that is one cycle late is not modelled.

   Each action prints a line, which tests/spec/replay applies to Replica. WITH_BIAS makes most cycles of a simulation
   undisturbed, so that it reaches starts. ONLY_REPLAYABLE keeps a counterexample to cycles that a Replica can have.
   Each BREAK_ macro removes one rule, and must make the search fail. */

#include "common.pml"

#ifndef BRIDGE_COUNT
#define BRIDGE_COUNT 8
#endif
#ifndef LISTENING_CYCLES
#define LISTENING_CYCLES MAX(BRIDGE_COUNT, 3)
#endif
#ifndef UNHEARD_LIMIT
#define UNHEARD_LIMIT LISTENING_CYCLES
#endif
#ifndef CONFIRMATION_CYCLES
#define CONFIRMATION_CYCLES (1 + (BRIDGE_COUNT == 2))
#endif
#ifndef RETRY_LIMIT
#define RETRY_LIMIT 1
#endif
/* 1 lets the joiner have old samples and no regulator state. */
#ifndef OLD_SAMPLES
#define OLD_SAMPLES 0
#endif
#define MAX_SILENT_ROUND_CYCLES ((1 + OLD_SAMPLES) * LISTENING_CYCLES)
#ifndef OLD_SAMPLE_ROUNDS
#define OLD_SAMPLE_ROUNDS 2
#endif
#ifndef DEFERRAL_CYCLES
#define DEFERRAL_CYCLES 2
#endif
/* Stands for kSetpointLifespanCycles. */
#define LIFESPAN_CYCLES 1

#define COUNT_DOWN(counter) counter = MAX(counter, 1) - 1

/* The joiner. is_starting: it started in the previous cycle. pending_cycles: its start is unconfirmed, and fails after
   this many more unheard cycles. late_state_cycles and old_state_cycles are the cycles for which
   SilentRound::last_driving_state_cycle and last_old_state_cycle still count. */
bool is_driving, is_starting, must_complete, had_sample, has_resumed, was_bridge_silent;
byte pending_cycles, silent_round_cycles, quorum_cycles, late_state_cycles, old_state_cycles, retry_count;

/* The peer. */
bool is_peer_driving, is_peer_starting;
byte unheard_cycles, unshared_cycles;

/* Only the properties read these. is_overlap_allowed: an exception of the second property applies. */
bool is_overlap_allowed, may_follow_other;
byte state_evidence_cycles, witness_evidence_cycles;
byte healthy_cycles, listened_cycles, failed_start_count, joining_cycles;
byte private_version_cycles;

/* What the peer receives in this cycle. */
#define NO_CONTACT 0
#define JOINER_STATE 1
#define OTHER_STATE 2
#define COMMAND_WITNESS 3
#define PROBE_WITNESS 4

/* The peer's state that reaches the joiner. A late one was published in the latest silent round, an old one
   before that. A replaced one arrives with a joining state of the same cycle, after the peer's clock stepped back. */
#define NO_STATE 0
#define TIMELY_STATE 1
#define OLD_DRIVING_STATE 2
#define LATE_DRIVING_STATE 3
#define FUTURE_DRIVING_STATE 4
#define REPLACED_DRIVING_STATE 5

/* The states of the other two controllers that reach the joiner. */
#define OTHERS_INCOMPLETE 0
#define OTHERS_JOINING 1
#define OTHER_DRIVING 2

/* This cycle's inputs; all zero between cycles. has_old_samples also means that nobody present has a regulator state. */
byte peer_contact, peer_state, other_states;
bool was_paused, has_sample, has_old_samples, has_witness, shows_command, shows_probe;

hidden byte was_driving, was_peer_driving, was_starting, has_started, is_unheard, has_start_failed, is_first_start;

#define HAS_DRIVING_PEER (other_states == OTHER_DRIVING || peer_state == TIMELY_STATE && was_peer_driving)
#define ARE_ALL_PRESENT \
  (other_states == OTHERS_JOINING && (peer_state == TIMELY_STATE || peer_state == REPLACED_DRIVING_STATE))
#define IS_IN_OUTAGE (!has_sample && !has_witness)
#define IS_BRIDGE_SILENT (!has_witness && has_sample && (had_sample || has_resumed) && !was_paused)

#ifdef WITH_BIAS
#define REPEAT_OPTION(option) :: option :: option :: option :: option
#else
#define REPEAT_OPTION(option)
#endif

inline choose_flag(flag, is_possible, usual_value) {
  if
  :: is_possible -> flag = true
  :: skip
  REPEAT_OPTION(flag = (is_possible) && usual_value)
  REPEAT_OPTION(flag = (is_possible) && usual_value)
  REPEAT_OPTION(flag = (is_possible) && usual_value)
  fi
}

inline choose_inputs() {
  select (other_states : OTHERS_INCOMPLETE .. OTHER_DRIVING);
  select (peer_state : NO_STATE .. REPLACED_DRIVING_STATE);
#ifdef WITH_BIAS
  if :: skip REPEAT_OPTION(other_states = OTHERS_JOINING) fi;
  if :: skip :: peer_state = OLD_DRIVING_STATE REPEAT_OPTION(peer_state = NO_STATE) fi;
#endif
  choose_flag(was_paused, true, false);
  choose_flag(has_sample, true, true);
  choose_flag(has_old_samples, OLD_SAMPLES && has_sample && !is_driving, true);
  choose_flag(has_witness, true, true);
  choose_flag(shows_command, has_witness, false);
  choose_flag(shows_probe, has_witness, !is_driving);
#ifdef ONLY_REPLAYABLE
  /* A start needs three copies of the setpoint. A joiner without a regulator state keeps none until it has driven. */
  shows_probe = shows_probe && other_states == OTHERS_JOINING;
  has_old_samples = OLD_SAMPLES && has_sample;
  was_paused = was_paused || OLD_SAMPLES && is_driving;
#endif
  if
  :: is_driving -> peer_contact = JOINER_STATE
  :: other_states != OTHERS_JOINING -> peer_contact = OTHER_STATE
  :: !has_witness || shows_command -> peer_contact = COMMAND_WITNESS
  :: !is_peer_driving || is_peer_starting -> peer_contact = PROBE_WITNESS
  :: skip
  fi
}

inline clear_inputs() {
  peer_contact = NO_CONTACT;
  peer_state = NO_STATE;
  other_states = OTHERS_INCOMPLETE;
  was_paused = false;
  has_sample = false;
  has_old_samples = false;
  has_witness = false;
  shows_command = false;
  shows_probe = false
}

/* A joiner drops its private version, as setpoint.pml shows. */
inline stop_peer() {
  is_peer_driving = false;
  is_peer_starting = false;
  unheard_cycles = 0;
  unshared_cycles = 0;
  is_overlap_allowed = false;
  may_follow_other = false;
  state_evidence_cycles = 0;
  private_version_cycles = 0
}

/* Replica::start_driving and detect_isolation. */
inline run_peer() {
  is_peer_starting = peer_contact == PROBE_WITNESS && !is_peer_driving;
  if
  :: peer_contact == NO_CONTACT -> unheard_cycles = unheard_cycles + is_peer_driving
  :: peer_contact == PROBE_WITNESS ->
     is_overlap_allowed = is_peer_driving || BRIDGE_COUNT == 2;
     is_peer_driving = true;
     unheard_cycles = LISTENING_CYCLES - CONFIRMATION_CYCLES
  :: else ->
     is_peer_driving = true;
     unheard_cycles = 0;
     may_follow_other = other_states != OTHERS_JOINING;
     is_overlap_allowed = peer_contact == JOINER_STATE && is_starting || !IS_IN_OUTAGE &&
         (peer_contact == OTHER_STATE && other_states != OTHER_DRIVING ||
          peer_contact == COMMAND_WITNESS && !has_witness);
#if defined(BREAK_UNSHARED_IGNORES_WITNESS)
     unshared_cycles = unshared_cycles + (private_version_cycles > 0 && peer_contact != COMMAND_WITNESS)
#elif !defined(BREAK_NO_UNSHARED_LIMIT)
     unshared_cycles = unshared_cycles + (private_version_cycles > 0)
#endif
  fi;
  if
  :: unheard_cycles == UNHEARD_LIMIT || unshared_cycles > LIFESPAN_CYCLES -> stop_peer()
  :: else -> private_version_cycles = private_version_cycles + (private_version_cycles > 0)
  fi;
  assert(private_version_cycles <= (LIFESPAN_CYCLES + 1) * LISTENING_CYCLES)
}

inline reset_silent_round() {
  silent_round_cycles = 0;
  quorum_cycles = 0;
  late_state_cycles = 0;
  old_state_cycles = 0;
  retry_count = 0;
  must_complete = false;
  was_bridge_silent = false
}

#if defined(BREAK_IGNORE_OLD_STATES)
#define IGNORED_STATE OLD_DRIVING_STATE
#elif defined(BREAK_IGNORE_LATE_STATES)
#define IGNORED_STATE LATE_DRIVING_STATE
#elif defined(BREAK_IGNORE_FUTURE_STATES)
#define IGNORED_STATE FUTURE_DRIVING_STATE
#elif defined(BREAK_IGNORE_REPLACED_STATES)
#define IGNORED_STATE REPLACED_DRIVING_STATE
#else
#define IGNORED_STATE NO_STATE
#endif

/* Replica::update_silent_round. */
inline update_silent_round() {
  if
  :: peer_state != IGNORED_STATE && peer_state > OLD_DRIVING_STATE -> late_state_cycles = DEFERRAL_CYCLES
  :: peer_state != IGNORED_STATE && peer_state == OLD_DRIVING_STATE -> old_state_cycles = DEFERRAL_CYCLES
  :: else
  fi;
#ifndef BREAK_OLD_STATES_ALWAYS_DEFER
  quorum_cycles = (other_states == OTHERS_JOINING -> MIN(quorum_cycles + 1, LISTENING_CYCLES) : 0);
#endif
  if
  :: shows_command -> reset_silent_round()
#ifndef BREAK_DEAF_KEEPS_LISTENING
  :: IS_IN_OUTAGE -> silent_round_cycles = 0
#endif
  :: !shows_command && has_witness && silent_round_cycles == 0 -> silent_round_cycles = 1 + was_bridge_silent
  :: else -> silent_round_cycles = MIN(silent_round_cycles + (silent_round_cycles > 0), MAX_SILENT_ROUND_CYCLES)
  fi;
#if defined(BREAK_SKIP_SILENT_BRIDGE_AFTER_PAUSE)
  was_bridge_silent = IS_BRIDGE_SILENT && silent_round_cycles == 0 && had_sample
#elif !defined(BREAK_SKIP_SILENT_BRIDGE)
  was_bridge_silent = IS_BRIDGE_SILENT && silent_round_cycles == 0
#endif
}

/* Replica::can_start. The other two controllers' states can defer a start too, which here looks like a lost probe. */
#ifdef BREAK_ALL_PRESENT_IGNORE_WITNESS
#define CAN_ALL_START (peer_state == TIMELY_STATE)
#else
#define CAN_ALL_START (!shows_command && (peer_state == TIMELY_STATE || peer_state == IGNORED_STATE))
#endif
#define IS_SILENT_ROUND_COMPLETE \
  (silent_round_cycles >= (has_old_samples -> OLD_SAMPLE_ROUNDS : 1) * LISTENING_CYCLES && late_state_cycles == 0 && \
   (old_state_cycles == 0 || quorum_cycles == LISTENING_CYCLES))
#define CAN_START \
  (has_sample && shows_probe && \
   (ARE_ALL_PRESENT && !has_old_samples && !must_complete && CAN_ALL_START || IS_SILENT_ROUND_COMPLETE))

#if defined(BREAK_LISTEN_WHILE_STOPPING)
#define IS_LISTENING true
#elif defined(BREAK_FAILED_START_SKIPS_STATES)
#define IS_LISTENING !was_driving
#else
#define IS_LISTENING (!was_driving || retry_count > 0)
#endif

/* With two bridges, a witness run is one witness. */
#define MAY_MISS_WITNESS_RUN (BRIDGE_COUNT == 2 && !has_witness && other_states != OTHERS_JOINING)

/* Replica::begin_cycle and stop_in_isolation. While driving, was_paused also stands for isolation. */
inline run_joiner() {
  has_started = false;
  /* Only the first witness can show a probe of a driving joiner, whose outputs are then one cycle late. */
  is_unheard = pending_cycles > 0 && !HAS_DRIVING_PEER && !shows_command && !(shows_probe && is_starting);
  has_start_failed = is_unheard && (pending_cycles == 1 || MAY_MISS_WITNESS_RUN) && !was_paused && has_sample;
  pending_cycles = (was_paused || !has_sample || HAS_DRIVING_PEER || shows_command -> 0 : pending_cycles - is_unheard);
  if
  :: was_paused || is_driving && !has_sample -> is_driving = false; reset_silent_round()
  :: has_start_failed && is_starting -> is_driving = false; retry_count++
  :: has_start_failed && !is_starting ->
     is_driving = false;
     reset_silent_round();
#ifndef BREAK_SLOW_FAILURE_RETRIES_FOREVER
     must_complete = true
#endif
  :: else
  fi;
  if
  :: is_driving || HAS_DRIVING_PEER -> reset_silent_round()
#ifdef BREAK_ALL_PRESENT_RETRY_FOREVER
  :: retry_count > RETRY_LIMIT -> reset_silent_round()
#else
  :: retry_count > RETRY_LIMIT -> reset_silent_round(); must_complete = true
#endif
  :: else
  fi;
  if
  :: !is_driving && !HAS_DRIVING_PEER ->
     if
     :: IS_LISTENING -> update_silent_round()
     :: else
     fi;
     has_started = CAN_START;
     is_driving = has_started;
     pending_cycles = has_started * CONFIRMATION_CYCLES
  :: else
  fi;
  is_starting = has_started
}

inline check_start() {
  witness_evidence_cycles = (shows_command -> BRIDGE_COUNT : witness_evidence_cycles);
  if
  :: is_peer_driving && (peer_state > OLD_DRIVING_STATE || peer_state == OLD_DRIVING_STATE && may_follow_other) ->
     state_evidence_cycles = 2
  :: else
  fi;
  assert(!has_started || state_evidence_cycles == 0 && !shows_command);
  assert(!(has_started && was_peer_driving && is_peer_driving) || is_overlap_allowed && witness_evidence_cycles == 0)
}

#define IS_UNDISTURBED (other_states == OTHERS_JOINING && !HAS_DRIVING_PEER && peer_state <= OLD_DRIVING_STATE)
#define IS_HEALTHY \
  (!was_driving && !was_paused && has_sample && has_witness && !shows_command && IS_UNDISTURBED && \
   (shows_probe || healthy_cycles == 0))

inline check_progress() {
  joining_cycles = (was_driving || failed_start_count == 0 -> 0 : joining_cycles + 1);
  if
  :: joining_cycles == LISTENING_CYCLES || was_paused || shows_command || HAS_DRIVING_PEER ||
         was_driving && !has_start_failed && pending_cycles == 0 ->
     failed_start_count = 0
  :: else -> failed_start_count = MIN(failed_start_count + has_start_failed * (2 - was_starting), 2)
  fi;
  assert(!has_started || failed_start_count < 2);
  if
  :: IS_HEALTHY -> healthy_cycles = MIN(healthy_cycles + 1, MAX_SILENT_ROUND_CYCLES)
  :: has_start_failed && was_starting && IS_UNDISTURBED && is_first_start
  :: else -> healthy_cycles = IS_BRIDGE_SILENT && IS_UNDISTURBED
  fi;
  assert(!IS_HEALTHY || healthy_cycles < (1 + has_old_samples) * LISTENING_CYCLES || has_started);
  listened_cycles =
    (shows_command || HAS_DRIVING_PEER -> 0 : MIN(listened_cycles + OLD_SAMPLES, MAX_SILENT_ROUND_CYCLES));
  assert(!has_started || !has_old_samples || listened_cycles == MAX_SILENT_ROUND_CYCLES)
}

inline run_cycle() {
  was_driving = is_driving;
  was_starting = is_starting;
  was_peer_driving = is_peer_driving;
  is_first_start = retry_count == 0;
  run_peer();
  run_joiner();
  printf("cycle %d %d %d %d %d %d %d %d %d ", peer_contact, peer_state, other_states, was_paused, has_sample,
         has_old_samples, has_witness, shows_command, shows_probe);
  printf("%d %d %d %d\n", is_driving, has_started, pending_cycles, is_peer_driving);
  check_start();
  check_progress();
  had_sample = has_sample && !is_driving && silent_round_cycles == 0;
  has_resumed = was_paused && !has_sample && silent_round_cycles == 0;
  COUNT_DOWN(late_state_cycles);
  COUNT_DOWN(old_state_cycles);
  COUNT_DOWN(state_evidence_cycles);
  COUNT_DOWN(witness_evidence_cycles);
  clear_inputs()
}

inline join_driver() {
  is_driving = true;
  had_sample = false;
  has_resumed = false;
  healthy_cycles = 0;
  reset_silent_round()
}

#define CYCLE_OPTION atomic { choose_inputs(); d_step { run_cycle() } }

active proctype run_unit() {
  printf("unit %d %d\n", BRIDGE_COUNT, OLD_SAMPLES);
  do
  :: CYCLE_OPTION
  REPEAT_OPTION(CYCLE_OPTION)
  REPEAT_OPTION(CYCLE_OPTION)
  REPEAT_OPTION(CYCLE_OPTION)
  REPEAT_OPTION(CYCLE_OPTION)
  /* These amend the cycle that has just run: the peer stops, the joiner joins a driver, or the peer gets a write. */
  :: d_step { is_peer_driving -> printf("stop_peer\n"); stop_peer() }
  :: d_step { !is_driving -> printf("join\n"); join_driver() }
#ifdef PRIVATE_VERSIONS
  :: d_step { is_peer_driving && private_version_cycles == 0 -> private_version_cycles = 1 }
#endif
  od
}
