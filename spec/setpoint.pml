/* The attempts of one request id, the controllers' bindings, and the register that the chosen binding is written to.

   Properties:
   1. All attempts that find a binding chosen find the same version, unless a controller has evicted the id.
   2. Every driving controller has the highest acknowledged version, or a higher one.
   3. A version is higher than all that were acknowledged before its attempt began.

   Any message may be lost or delayed without limit, and no step reads a clock. There are FAULT_LIMIT faults: a restart
   with a kept or a lost disk, or a power loss of all four in which one disk may be lost. A lost disk passes for that of
   a new plant, which is worse than an empty one. The next is lost only after its controller has caught up and drives.

   An attempt has one ballot; a gateway's next round is another attempt. A request and its reply are one action,
   because an attempt may act on its replies at any later time. An acknowledgement is one action, which cycle.pml
   refines. WITH_REGISTER adds the register and a second request, which has no id. WITH_EVICTION lets each controller
   evict the id.

   Without WITH_REGISTER or WITH_POWER_LOSS each message is an action of its own; with them, some are combined.

   Each action prints a line, which tests/spec/replay applies to the classes in src/nodes.
   Each BREAK_ macro removes one rule, and must make the search fail. */

#ifndef ATTEMPT_COUNT
#define ATTEMPT_COUNT 2
#endif
#ifndef FAULT_LIMIT
#define FAULT_LIMIT 1
#endif
#ifndef PROMISE_COUNT
#define PROMISE_COUNT 3
#endif
#ifndef VOTE_COUNT
#define VOTE_COUNT 3
#endif
#ifndef SOURCE_COUNT
#define SOURCE_COUNT 2
#endif
#ifndef START_QUORUM_SIZE
#define START_QUORUM_SIZE 3
#endif

#include "common.pml"

#define BIT(index) (1 << (index))
#define COUNT_BITS(mask) (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1) + ((mask) >> 3 & 1))
/* The round of attempt a is a + 1. */
#define BALLOT(a) (attempts[a].epoch * 4 + (a) + 1)
/* The request without an id is in this element of `attempts`. */
#define OTHER ATTEMPT_COUNT
#define NEW_VERSION(a) (attempts[a].read_version + 4 + ((a) + 1) % (OTHER + 1))

#define READING_EPOCHS 1
#define COPYING 2
#define CAUGHT_UP 0

#define IDLE 0
#define PREPARING 1
#define ACCEPTING 2
#define WRITING 3

typedef Controller {
  unsigned phase : 2;
  /* The peers that have answered in this phase. */
  unsigned source_mask : 4;
  unsigned epoch : 4;
  /* While it copies: the epoch that it chose. */
  unsigned query_epoch : 4;
  unsigned promise : 6;
  /* The ballot that it has accepted from a gateway since it booted. */
  unsigned accepted : 6;
  unsigned ballot : 6;
  unsigned version : 5;
  unsigned synced_ballot : 6;
  unsigned synced_version : 5;
  /* The register, applied and synced. */
  unsigned setpoint : 5;
  bit is_joining;
  bit has_lost_disk
};

typedef Attempt {
  unsigned phase : 2;
  unsigned epoch : 4;
  unsigned reply_mask : 4;
  /* The binding with the highest ballot in the replies; from ACCEPTING on, the proposed version. */
  unsigned ballot : 6;
  unsigned version : 5;
  unsigned read_version : 5;
  unsigned earlier_acknowledged : 5
};

Controller controllers[4];
Attempt attempts[ATTEMPT_COUNT + 1];
byte chosen_version, acknowledged_version, fault_count;
bit was_evicted;
hidden int temporary;

#define C(i) controllers[i]
#define A(a) attempts[a]
#define IS_REPAIRED(i) (!C(i).has_lost_disk || C(i).phase == CAUGHT_UP && !C(i).is_joining)
#define MAY_LOSE_DISK(i) ((i == 0 || IS_REPAIRED(0)) && (i == 1 || IS_REPAIRED(1)) && (i == 2 || IS_REPAIRED(2)) && \
                          (i == 3 || IS_REPAIRED(3)))
#define HAS_VERSION(i, v) (!C(i).is_joining && C(i).setpoint >= (v))
#define HOLDER_COUNT(v) (HAS_VERSION(0, v) + HAS_VERSION(1, v) + HAS_VERSION(2, v) + HAS_VERSION(3, v))
#define DRIVING_COUNT HOLDER_COUNT(0)

inline sync_store(i) {
  C(i).synced_ballot = C(i).ballot;
  C(i).synced_version = C(i).version
}

inline raise_epoch(i, new_epoch) {
  if
  :: new_epoch > C(i).epoch -> C(i).epoch = new_epoch; sync_store(i)
  :: else
  fi
}

inline merge_binding(target, new_ballot, new_version) {
  if
  :: new_ballot > target.ballot -> target.ballot = new_ballot; target.version = new_version
  :: else
  fi
}

inline print_controller(i) {
  printf("expect %d %d %d %d %d %d\n", i, C(i).phase, C(i).epoch, C(i).ballot, C(i).version, C(i).setpoint)
}

inline begin_attempt(a) {
  if
  :: A(a).phase == IDLE -> A(a).phase = PREPARING; A(a).earlier_acknowledged = acknowledged_version
  :: else
  fi
}

inline prepare(a, i) {
  printf("prepare %d %d\n", a, i);
  begin_attempt(a);
  raise_epoch(i, A(a).epoch);
  if
  :: C(i).epoch > A(a).epoch ->
     A(a).epoch = C(i).epoch;
#ifndef BREAK_MIXED_EPOCHS
     A(a).reply_mask = 0
#endif
  :: else
  fi;
  C(i).promise = MAX(C(i).promise, BALLOT(a));
  if
  :: C(i).promise == BALLOT(a) -> A(a).reply_mask = A(a).reply_mask | BIT(i)
  :: else
  fi;
#ifndef BREAK_IGNORE_BINDINGS
  merge_binding(A(a), C(i).ballot, C(i).version);
#endif
  A(a).read_version = MAX(A(a).read_version, C(i).setpoint / 4 * 4);
  print_controller(i)
}

inline read_register(i) {
  printf("read %d %d\n", OTHER, i);
  begin_attempt(OTHER);
#ifndef BREAK_NO_VERSION_READ
  A(OTHER).read_version = MAX(A(OTHER).read_version, C(i).setpoint / 4 * 4)
#endif
}

inline assign_version(a) {
#ifdef WITH_REGISTER
  printf("expect_version %d %d\n", a, (A(a).version == 0 -> NEW_VERSION(a) : A(a).version));
#endif
  if
  :: A(a).version == 0 ->
     A(a).version = NEW_VERSION(a);
     assert(A(a).version > A(a).earlier_acknowledged)
  :: else
  fi;
  A(a).reply_mask = 0;
  A(a).ballot = 0;
  A(a).read_version = 0;
  A(a).earlier_acknowledged = 0
}

inline propose(a) {
  printf("propose %d %d\n", a, NEW_VERSION(a));
  assign_version(a);
  A(a).phase = ACCEPTING;
  printf("expect_proposal %d %d %d\n", a, BALLOT(a), A(a).version)
}

#if defined(BREAK_NO_PROMISE)
#define MAY_ACCEPT(a, i) (C(i).epoch == A(a).epoch)
#elif defined(BREAK_ACCEPT_OLD_EPOCH)
#define MAY_ACCEPT(a, i) (C(i).epoch >= A(a).epoch && BALLOT(a) >= C(i).promise)
#else
#define MAY_ACCEPT(a, i) (C(i).epoch == A(a).epoch && BALLOT(a) >= C(i).promise)
#endif

inline accept(a, i) {
  printf("accept %d %d\n", a, i);
  C(i).promise = MAX(C(i).promise, BALLOT(a));
  C(i).accepted = BALLOT(a);
  merge_binding(C(i), BALLOT(a), A(a).version);
  print_controller(i)
}

inline vote(a, i) {
#ifdef BREAK_VOTE_BEFORE_SYNC
  printf("poll %d %d\n", a, i);
#else
  printf("vote %d %d\n", a, i);
  sync_store(i);
#endif
  A(a).reply_mask = A(a).reply_mask | BIT(i);
  if
  :: COUNT_BITS(A(a).reply_mask) >= VOTE_COUNT ->
     printf("expect_chosen %d %d\n", a, A(a).version);
     assert(was_evicted || chosen_version == 0 || chosen_version == A(a).version);
     chosen_version = (was_evicted -> 0 : A(a).version);
     A(a).phase = WRITING;
     A(a).epoch = 0;
     A(a).reply_mask = 0
  :: else
  fi
}

/* Controller i, which has booted, queries its peer j. */
inline query(i, j) {
  printf("query %d %d\n", i, j);
  if
  :: C(i).phase == COPYING ->
#ifndef BREAK_SOURCE_KEEPS_EPOCH
     raise_epoch(j, C(i).query_epoch);
#endif
#ifndef BREAK_NO_COPY
     merge_binding(C(i), C(j).ballot, C(j).version)
#endif
  :: else
  fi;
#ifndef BREAK_OWN_EPOCH_ONLY
  raise_epoch(i, C(j).epoch);
#endif
  C(i).source_mask = C(i).source_mask | BIT(j);
  if
  :: COUNT_BITS(C(i).source_mask) >= SOURCE_COUNT ->
#ifndef BREAK_NO_NEW_EPOCH
     C(i).epoch = C(i).epoch + (C(i).phase == READING_EPOCHS);
#endif
     C(i).phase = (C(i).phase == READING_EPOCHS -> COPYING : CAUGHT_UP);
     C(i).query_epoch = (C(i).phase == COPYING -> C(i).epoch : 0);
     C(i).source_mask = 0;
     sync_store(i)
  :: else
  fi;
  print_controller(i)
}

inline restart(i, loses_disk) {
  printf("restart %d %d\n", i, loses_disk);
  C(i).has_lost_disk = loses_disk || !IS_REPAIRED(i);
  if
  :: loses_disk -> C(i).epoch = 0; C(i).synced_ballot = 0; C(i).synced_version = 0; C(i).setpoint = 0
  :: else
  fi;
  C(i).phase = READING_EPOCHS;
  C(i).query_epoch = 0;
  C(i).source_mask = 0;
  C(i).promise = 0;
  C(i).accepted = 0;
  C(i).ballot = C(i).synced_ballot;
  C(i).version = C(i).synced_version;
#ifdef WITH_REGISTER
  C(i).is_joining = 1;
#endif
  print_controller(i)
}

inline lose_power(lost_index) {
  fault_count++;
  restart(0, (lost_index == 0));
  restart(1, (lost_index == 1));
  restart(2, (lost_index == 2));
  restart(3, (lost_index == 3))
}

inline evict(i) {
  printf("evict %d\n", i);
  was_evicted = 1;
  chosen_version = 0;
  C(i).ballot = 0;
  C(i).version = 0;
  sync_store(i)
}

inline set_register(i, new_version) {
  printf("expect_setpoint %d %d\n", i, new_version);
  C(i).setpoint = new_version;
  C(i).is_joining = 0;
  sync_store(i);
  assert(C(i).setpoint >= acknowledged_version)
}

/* A controller that lacks the version has missed the witnesses, and so has stopped driving. */
inline acknowledge(a) {
  acknowledged_version = A(a).version;
  for (temporary : 0 .. 3) {
    if
    :: C(temporary).setpoint < acknowledged_version -> printf("stop %d\n", temporary); C(temporary).is_joining = 1
    :: else
    fi
  }
  printf("acknowledge %d %d\n", a, acknowledged_version)
}

/* Stores the states that differ only in the order of the controllers once. */
#define SWAP_FIELD(i, j, field) temporary = C(i).field; C(i).field = C(j).field; C(j).field = temporary
#define SWAP_BITS(mask, i, j) mask = mask ^ ((mask >> i ^ mask >> j) & 1) * (BIT(i) | BIT(j))
#define SORT_KEY(i) (C(i).phase << 28 | C(i).has_lost_disk << 27 | C(i).is_joining << 26 | C(i).epoch << 23 | \
                     C(i).promise << 18 | C(i).ballot << 13 | C(i).setpoint << 8 | (C(i).accepted != 0) << 7 | \
                     (C(i).synced_ballot == C(i).ballot) << 6 | (C(i).source_mask != 0) << 5 | \
                     (A(0).reply_mask >> i & 1) << 2 | (A(1).reply_mask >> i & 1) << 1 | A(2).reply_mask >> i & 1)

inline order_pair(i, j) {
  if
  :: SORT_KEY(i) < SORT_KEY(j) ->
     printf("swap %d %d\n", i, j);
     SWAP_FIELD(i, j, phase); SWAP_FIELD(i, j, source_mask); SWAP_FIELD(i, j, epoch); SWAP_FIELD(i, j, promise);
     SWAP_FIELD(i, j, accepted); SWAP_FIELD(i, j, ballot); SWAP_FIELD(i, j, version); SWAP_FIELD(i, j, synced_ballot);
     SWAP_FIELD(i, j, synced_version); SWAP_FIELD(i, j, setpoint); SWAP_FIELD(i, j, is_joining);
     SWAP_FIELD(i, j, has_lost_disk); SWAP_FIELD(i, j, query_epoch);
     SWAP_BITS(C(0).source_mask, i, j); SWAP_BITS(C(1).source_mask, i, j);
     SWAP_BITS(C(2).source_mask, i, j); SWAP_BITS(C(3).source_mask, i, j);
     SWAP_BITS(A(0).reply_mask, i, j); SWAP_BITS(A(1).reply_mask, i, j); SWAP_BITS(A(2).reply_mask, i, j)
  :: else
  fi
}

/* Clears what can have no further effect. */
inline clear_history(i) {
  C(i).has_lost_disk = !IS_REPAIRED(i);
  if
  :: fault_count == FAULT_LIMIT -> C(i).has_lost_disk = 0; sync_store(i)
  :: else
  fi;
  C(i).promise = (C(i).promise / 4 < C(i).epoch -> 0 : C(i).promise);
  C(i).accepted = (C(i).accepted == C(i).ballot && A((C(i).ballot + 3) % 4 % 3).phase == ACCEPTING -> C(i).accepted : 0)
}

inline normalise_state() {
  clear_history(0); clear_history(1); clear_history(2); clear_history(3);
  order_pair(0, 1); order_pair(2, 3); order_pair(0, 2); order_pair(1, 3); order_pair(1, 2)
}

/* Lets one simulation give many random traces. */
inline reset_state() {
  printf("reset\n");
  for (temporary : 0 .. 3) {
    C(temporary).phase = 0; C(temporary).source_mask = 0; C(temporary).epoch = 0; C(temporary).promise = 0;
    C(temporary).accepted = 0; C(temporary).ballot = 0; C(temporary).version = 0; C(temporary).setpoint = 0;
    C(temporary).is_joining = 0; C(temporary).has_lost_disk = 0; C(temporary).query_epoch = 0;
    sync_store(temporary)
  }
  for (temporary : 0 .. OTHER) {
    A(temporary).phase = IDLE; A(temporary).epoch = 0; A(temporary).reply_mask = 0; A(temporary).ballot = 0;
    A(temporary).version = 0; A(temporary).read_version = 0; A(temporary).earlier_acknowledged = 0
  }
  chosen_version = 0; acknowledged_version = 0; fault_count = 0; was_evicted = 0
}

#define FOR_EACH_CONTROLLER(OPTION, argument) \
  OPTION(argument, 0) OPTION(argument, 1) OPTION(argument, 2) OPTION(argument, 3)
#if ATTEMPT_COUNT == 2
#define FOR_EACH_ATTEMPT(OPTIONS) OPTIONS(0) OPTIONS(1)
#else
#define FOR_EACH_ATTEMPT(OPTIONS) OPTIONS(0) OPTIONS(1) OPTIONS(2)
#endif
#define IS_VOTER(i) (C(i).phase != READING_EPOCHS)
#define LACKS_REPLY(a, i) (!(A(a).reply_mask & BIT(i)) && !C(i).is_joining)

#ifdef WITH_REGISTER
/* To keep the search small, a phase's three requests are one action here, and so are an acceptance and its vote. */
#define GET_MEMBER(absent, rank) ((absent + rank) % 4)
#define CAN_PROMISE(a, i, first) \
  (IS_VOTER(i) && !C(i).is_joining && C(i).epoch <= C(first).epoch && C(i).promise < C(first).epoch * 4 + a + 1)
#define HAS_QUORUM(a, j, first) \
  (CAN_PROMISE(a, GET_MEMBER(j, 1), first) && CAN_PROMISE(a, GET_MEMBER(j, 2), first) && \
   CAN_PROMISE(a, GET_MEMBER(j, 3), first))
#define PREPARE_OPTION(a, j, rank) \
  :: d_step { A(a).phase == IDLE && HAS_QUORUM(a, j, GET_MEMBER(j, rank)) -> prepare(a, GET_MEMBER(j, rank)); \
              prepare(a, GET_MEMBER(j, rank % 3 + 1)); prepare(a, GET_MEMBER(j, (rank + 1) % 3 + 1)); propose(a) }
#define POLL_OPTIONS(a, i) \
  PREPARE_OPTION(a, i, 1) PREPARE_OPTION(a, i, 2) PREPARE_OPTION(a, i, 3) \
  :: d_step { A(a).phase == ACCEPTING && IS_VOTER(i) && MAY_ACCEPT(a, i) && LACKS_REPLY(a, i) && \
              C(i).ballot <= BALLOT(a) -> accept(a, i); vote(a, i) }
#else
/* A repeated rejection changes nothing, and would keep a random trace from ending. */
#define HAS_EFFECT(a, i) (C(i).epoch != A(a).epoch || C(i).promise <= BALLOT(a) || C(i).ballot > A(a).ballot)
#define POLL_OPTIONS(a, i) \
  :: d_step { A(a).phase <= PREPARING && IS_VOTER(i) && LACKS_REPLY(a, i) && HAS_EFFECT(a, i) -> prepare(a, i) } \
  :: d_step { A(a).phase == ACCEPTING && IS_VOTER(i) && MAY_ACCEPT(a, i) && C(i).accepted != BALLOT(a) -> \
              accept(a, i) } \
  :: d_step { A(a).phase == ACCEPTING && C(i).accepted == BALLOT(a) && C(i).ballot == BALLOT(a) && \
              LACKS_REPLY(a, i) -> vote(a, i) }
#endif
#define BINDING_OPTIONS(a) \
  FOR_EACH_CONTROLLER(POLL_OPTIONS, a) \
  :: d_step { A(a).phase == PREPARING && COUNT_BITS(A(a).reply_mask) >= PROMISE_COUNT -> propose(a) }

#define GET_PEER(i, j, rank) ((i + rank + ((j - i + 4) % 4 <= rank)) % 4)
#define QUERY_PAIR(i, j) query(i, GET_PEER(i, j, 1)); query(i, GET_PEER(i, j, 2))
#if defined(WITH_REGISTER)
/* The whole catch-up is one action here. Peer j is the one left out. */
#define QUERY_OPTION(i, j) :: d_step { i != j && C(i).phase != CAUGHT_UP -> QUERY_PAIR(i, j); QUERY_PAIR(i, j) }
#elif defined(WITH_POWER_LOSS)
/* Four controllers catch up at once, so both queries of a phase are one action here. */
#define QUERY_OPTION(i, j) :: d_step { i != j && C(i).phase != CAUGHT_UP -> QUERY_PAIR(i, j) }
#else
#define QUERY_OPTION(i, j) \
  :: d_step { i != j && C(i).phase != CAUGHT_UP && !(C(i).source_mask & BIT(j)) -> query(i, j) }
#endif
#define RECOVERY_OPTIONS(unused, i) \
  FOR_EACH_CONTROLLER(QUERY_OPTION, i) \
  :: d_step { fault_count < FAULT_LIMIT -> fault_count++; restart(i, 0) } \
  :: d_step { fault_count < FAULT_LIMIT && MAY_LOSE_DISK(i) -> fault_count++; restart(i, 1) }
#define POWER_LOSS_OPTION(unused, i) :: d_step { fault_count < FAULT_LIMIT && MAY_LOSE_DISK(i) -> lose_power(i) }
#ifdef WITH_REGISTER
/* Only newer requests evict a binding. */
#define MAY_EVICT(i) (C(i).ballot != 0 && acknowledged_version > C(i).version)
#else
#define MAY_EVICT(i) (C(i).ballot != 0)
#endif
#define EVICTION_OPTION(unused, i) :: d_step { MAY_EVICT(i) -> evict(i) }

#ifdef BREAK_WRITE_BEFORE_CHOICE
#define MAY_WRITE(a) (A(a).phase >= ACCEPTING)
#else
#define MAY_WRITE(a) (A(a).phase == WRITING)
#endif
#define WRITE_OPTION(a, i) \
  :: d_step { MAY_WRITE(a) && !C(i).is_joining && C(i).setpoint < A(a).version -> \
              printf("write %d %d\n", a, i); set_register(i, A(a).version); \
              assert(a == OTHER || was_evicted || A(a).version == chosen_version) }
#ifdef BREAK_ACKNOWLEDGE_WITH_TWO
#define REQUIRED_HOLDER_COUNT 2
#else
#define REQUIRED_HOLDER_COUNT QUORUM_SIZE
#endif
#define REGISTER_OPTIONS(a) \
  FOR_EACH_CONTROLLER(WRITE_OPTION, a) \
  :: d_step { A(a).phase == WRITING && A(a).version > acknowledged_version && \
              HOLDER_COUNT(A(a).version) >= REQUIRED_HOLDER_COUNT -> \
              acknowledge(a) }
#define READ_OPTION(unused, j) \
  :: d_step { A(OTHER).phase == IDLE && DRIVING_COUNT - !C(j).is_joining == 3 -> read_register(GET_MEMBER(j, 1)); \
              read_register(GET_MEMBER(j, 2)); read_register(GET_MEMBER(j, 3)); assign_version(OTHER); \
              A(OTHER).phase = WRITING }
/* A joiner takes the version of one driving peer, even a lower one. */
#define FOLLOW_OPTION(i, j) \
  :: d_step { !C(j).is_joining && (C(i).is_joining || C(i).setpoint < C(j).setpoint) -> \
              printf("follow %d %d\n", i, j); set_register(i, C(j).setpoint) }
/* Controller j is absent; with a smaller quorum, so is the one after it. */
#define IS_PRESENT(k, j) (k != j && (START_QUORUM_SIZE == 3 || k != (j + 1) % 4))
#define GET_COPY(k, j) (IS_PRESENT(k, j) -> C(k).setpoint : 0)
#define START_OPTION(i, j) \
  :: d_step { DRIVING_COUNT == 0 && IS_PRESENT(i, j) -> \
              printf("start %d %d %d %d %d\n", i, IS_PRESENT(0, j), IS_PRESENT(1, j), IS_PRESENT(2, j), IS_PRESENT(3, j)); \
              temporary = MAX(GET_COPY(0, j), GET_COPY(1, j)); temporary = MAX(temporary, GET_COPY(2, j)); \
              temporary = MAX(temporary, GET_COPY(3, j)); set_register(i, temporary) }
#define REPLICA_OPTIONS(unused, i) FOR_EACH_CONTROLLER(FOLLOW_OPTION, i) FOR_EACH_CONTROLLER(START_OPTION, i)
#define FOR_EACH_NODE(OPTIONS) OPTIONS(0, 0) OPTIONS(0, 1) OPTIONS(0, 2) OPTIONS(0, 3)

active proctype unit() {
end:
  do
  :: atomic { if
  FOR_EACH_ATTEMPT(BINDING_OPTIONS)
  FOR_EACH_NODE(RECOVERY_OPTIONS)
#ifdef WITH_POWER_LOSS
  :: d_step { fault_count < FAULT_LIMIT -> lose_power(4) }
  FOR_EACH_NODE(POWER_LOSS_OPTION)
#endif
#ifdef WITH_EVICTION
  FOR_EACH_NODE(EVICTION_OPTION)
#endif
#ifdef WITH_REGISTER
  FOR_EACH_ATTEMPT(REGISTER_OPTIONS)
  REGISTER_OPTIONS(OTHER)
  FOR_EACH_NODE(READ_OPTION)
  FOR_EACH_NODE(REPLICA_OPTIONS)
#endif
#ifdef WITH_RESET
  :: else -> d_step { reset_state() }
#endif
  fi;
#ifndef WITH_RESET
  d_step { normalise_state() }
#endif
  }
  od
}
