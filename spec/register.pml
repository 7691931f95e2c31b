/* The setpoint register of one unit, without cycles: two gateways, two requests and a retry of the first.

   Properties, as assertions:
   - No controller drives with a version below an acknowledged one.
   - A request that is sent after an acknowledgement gets a higher version.
   - A retry that is sent after its request was acknowledged keeps that version.
   - Without a fault, a request is never in force under a higher version than one with which it was acknowledged,
     provided that a later read gives a higher version, as plant time ensures.
   - A request of which an attempt was refused had not been applied.
   - A controller that joins a driving peer brings no version into use.

   Polls and replies may be lost or delayed, and a gateway may abandon an attempt at any time, which is how a timeout
   and a crash look. There are up to FAULT_LIMIT faults: a pause, a restart with a kept, old or empty disk, or a power
   loss of all four. A second disk is lost only once all four answer again.

   cycle.pml justifies treating the votes, and the stop of a stale fourth controller, as one action.
   table.pml follows a request with two versions through faults.

   Each BREAK_ macro removes one rule, and must make the search fail. */

/* Driving, with a store, and caught up. */
#define INITIAL_CONTROLLER (15 << 12)
#include "controllers.pml"

/* At most 2: with more, the syncs that the model omits would matter. */
#ifndef FAULT_LIMIT
#define FAULT_LIMIT 2
#endif

#define GATEWAY_COUNT 2
/* Attempts are sent in this order. Only the first request is ever retried, so only its table entry is modelled. */
#define NO_ATTEMPT 0
#define FIRST_ATTEMPT 1
#define SECOND_REQUEST 2
#define RETRY 3

typedef Gateway {
  byte attempt;
  /* 0 during the read. */
  byte version;
  bool is_contended;
  /* What had been acknowledged when the client sent the attempt. */
  byte earlier_version
}
Gateway gateways[GATEWAY_COUNT];

byte sent_attempt_count, fault_count;
/* RequestQueue::last_version_ of gateway 1, which gives the retry another version than the second request. */
byte last_version;
bool has_lost_disk;
byte acknowledged_version, first_acknowledged_version;
bool is_first_applied, is_first_refused;
/* The version from the earlier quorum read of the first request, and whether it is acknowledged, and whether the later
   read's higher version is applied. */
byte earlier_read_version;
bool is_earlier_acknowledged, is_later_applied;

/* One controller, unpacked. `entry` is the first request's version in its table, or 0. */
hidden byte version, entry, disk_version, disk_entry, is_driving, has_copy, has_store, is_caught_up;
hidden byte loop_index, match_count, present_count, copy_count, highest_version, read_entry;

inline unpack_controller(word) {
  version = GET_FIELD(word, 0, 3);
  entry = GET_FIELD(word, 3, 3);
  disk_version = GET_FIELD(word, 6, 3);
  disk_entry = GET_FIELD(word, 9, 3);
  is_driving = GET_FIELD(word, 12, 1);
  has_copy = GET_FIELD(word, 13, 1);
  has_store = GET_FIELD(word, 14, 1);
  is_caught_up = GET_FIELD(word, 15, 1)
}

#define PACKED_CONTROLLER \
  (version | entry << 3 | disk_version << 6 | disk_entry << 9 | is_driving << 12 | has_copy << 13 | \
   has_store << 14 | is_caught_up << 15)
#define GET_VERSION(controller) GET_FIELD(controllers[controller], 0, 3)
#define GET_ENTRY(controller) GET_FIELD(controllers[controller], 3, 3)
#define IS_DRIVING(controller) GET_FIELD(controllers[controller], 12, 1)
#define HAS_COPY(controller) GET_FIELD(controllers[controller], 13, 1)
#define IS_CAUGHT_UP(controller) GET_FIELD(controllers[controller], 15, 1)
#ifdef BREAK_NO_TABLE_CATCH_UP
#define IS_ANSWERING(controller) IS_DRIVING(controller)
#else
#define IS_ANSWERING(controller) (IS_DRIVING(controller) && IS_CAUGHT_UP(controller))
#endif
#define ANSWERING_COUNT (IS_ANSWERING(0) + IS_ANSWERING(1) + IS_ANSWERING(2) + IS_ANSWERING(3))
#define COUNT_ENTRIES(value) \
  ((GET_ENTRY(0) == value) + (GET_ENTRY(1) == value) + (GET_ENTRY(2) == value) + (GET_ENTRY(3) == value))

#define DISK_FIELDS (63 << 6 | 1 << 14)
#define ENTRY_FIELDS (7 << 3 | 7 << 9)
#define CAUGHT_UP_FIELD (1 << 15)
#define IS_READING(gateway) (gateway.attempt != NO_ATTEMPT && gateway.version == 0)

/* After the last read, tables only block writes and votes, and after a fault no property depends on that. Without them
   the model has more behaviours but fewer states. */
inline clear_tables() {
  earlier_read_version = 0;
  is_first_applied = false;
  for (loop_index : 0 .. GATEWAY_COUNT - 1) {
    gateways[loop_index].attempt = (gateways[loop_index].attempt == NO_ATTEMPT -> NO_ATTEMPT : SECOND_REQUEST);
    gateways[loop_index].is_contended = false
  }
  for (loop_index : 0 .. CONTROLLER_COUNT - 1) {
    controllers[loop_index] = controllers[loop_index] & ~ENTRY_FIELDS | CAUGHT_UP_FIELD
  }
}

/* Clears the variables that no later step reads, so that states which differ only in them are stored once. */
inline normalise_state() {
  if
  :: fault_count == FAULT_LIMIT ->
     has_lost_disk = false;
     for (loop_index : 0 .. CONTROLLER_COUNT - 1) {
       controllers[loop_index] = controllers[loop_index] & ~DISK_FIELDS
     }
  :: else
  fi;
  if
  :: fault_count > 0 ->
     earlier_read_version = earlier_read_version != 0;
     is_earlier_acknowledged = false;
     is_later_applied = false
  :: else
  fi;
  last_version = (sent_attempt_count == RETRY && !IS_READING(gateways[1]) -> 0 : last_version);
  if
  :: fault_count > 0 && sent_attempt_count == RETRY && !IS_READING(gateways[0]) && !IS_READING(gateways[1]) ->
     clear_tables()
  :: else
  fi;
  sort_controllers(CONTROLLER_COUNT)
}

inline store_controller(controller) {
  controllers[controller] = PACKED_CONTROLLER;
  assert(!is_driving || version >= acknowledged_version);
  normalise_state()
}

inline sync_store() {
  disk_version = version;
  disk_entry = entry;
  has_store = true
}

/* Also stops the fourth controller if it lacks an acknowledged version. */
inline sync_quorum(absent_controller) {
  for (loop_index : 0 .. CONTROLLER_COUNT - 1) {
    unpack_controller(controllers[loop_index]);
    if
    :: loop_index != absent_controller -> sync_store()
    :: else
    fi;
    is_driving = is_driving && version >= acknowledged_version;
    controllers[loop_index] = PACKED_CONTROLLER
  }
}

inline load_store() {
  version = disk_version;
  entry = disk_entry;
  has_copy = has_store;
  is_driving = false;
  is_caught_up = false
}

/* A sync matters only just before a vote or a power loss, so the model has no others. */
#define SYNCED_DISK 0
#define KEPT_DISK 1
#define OLD_DISK 2
#define EMPTY_DISK 3

inline restart_controller(controller, disk) {
  d_step {
    fault_count < FAULT_LIMIT && (disk < OLD_DISK || !has_lost_disk || ANSWERING_COUNT == CONTROLLER_COUNT) ->
    fault_count++;
    unpack_controller(controllers[controller]);
    if
    :: disk == SYNCED_DISK && is_driving -> sync_store()
    :: disk >= OLD_DISK -> has_lost_disk = true; disk_version = 0; disk_entry = 0; has_store = (disk == OLD_DISK)
    :: else
    fi;
    load_store();
    store_controller(controller)
  }
}

inline restart_all_controllers() {
  d_step {
    fault_count < FAULT_LIMIT ->
    fault_count++;
    for (loop_index : 0 .. CONTROLLER_COUNT - 1) {
      unpack_controller(controllers[loop_index]);
      load_store();
      controllers[loop_index] = PACKED_CONTROLLER
    }
    normalise_state()
  }
}

inline pause_controller(controller) {
  d_step {
    fault_count < FAULT_LIMIT && IS_DRIVING(controller) ->
    fault_count++;
    unpack_controller(controllers[controller]);
    is_driving = false;
    store_controller(controller)
  }
}

/* TableReplicator::update_catch_up. The code also waits for a third peer, but only if it hears that peer. */
inline compare_tables(controller) {
  d_step {
    !IS_CAUGHT_UP(controller) ->
    unpack_controller(controllers[controller]);
    match_count = 0;
    for (loop_index : 0 .. CONTROLLER_COUNT - 1) {
      match_count = match_count + (loop_index != controller && GET_ENTRY(loop_index) == entry)
    }
    is_caught_up = match_count >= QUORUM_SIZE - 1;
    store_controller(controller)
  }
}

/* Replica::merge_peers and follow_peers. A setpoint brings its request's key along. */
inline follow_peer(controller, peer) {
  d_step {
    IS_DRIVING(peer) && controllers[peer] != controllers[controller] ->
    unpack_controller(controllers[controller]);
#ifdef BREAK_JOINER_KEEPS_VERSION
    version = MAX(version, GET_VERSION(peer));
#else
    version = (is_driving -> MAX(version, GET_VERSION(peer)) : GET_VERSION(peer));
#endif
    assert(is_driving || version <= GET_VERSION(peer));
    entry = (version == GET_ENTRY(peer) -> MAX(entry, version) : entry);
    is_driving = true;
    has_copy = true;
    store_controller(controller)
  }
}

/* TableReplicator::merge_pages, without its timing, which table.pml has. Where two peers have other entries, the model
   takes either, not only their plurality. Before catching up, it may take any lower entry, as for a provisional one. */
inline repair_table(controller, peer) {
  d_step {
    GET_ENTRY(peer) != 0 && GET_ENTRY(peer) != GET_ENTRY(controller) &&
        (GET_ENTRY(controller) == 0 || COUNT_ENTRIES(0) + COUNT_ENTRIES(GET_ENTRY(controller)) < QUORUM_SIZE ||
         !IS_CAUGHT_UP(controller) && GET_ENTRY(peer) < GET_ENTRY(controller)) ->
    unpack_controller(controllers[controller]);
    entry = GET_ENTRY(peer);
    store_controller(controller)
  }
}

/* Replica::can_start, with all joiners present but `absent_controller`. */
inline start_from_quorum(controller, absent_controller) {
  d_step {
    !IS_DRIVING(controller) ->
    present_count = 0;
    copy_count = 0;
    highest_version = 0;
    for (loop_index : 0 .. CONTROLLER_COUNT - 1) {
      if
      :: !IS_DRIVING(loop_index) && loop_index != absent_controller ->
         present_count++;
         copy_count = copy_count + HAS_COPY(loop_index);
         highest_version = MAX(highest_version, GET_VERSION(loop_index))
      :: else
      fi
    }
    unpack_controller(controllers[controller]);
    if
    :: present_count >= QUORUM_SIZE && copy_count >= 2 || present_count == CONTROLLER_COUNT && copy_count >= 1 ->
       version = highest_version;
       is_driving = true;
       has_copy = true
    :: else
    fi;
    store_controller(controller)
  }
}

inline check_concurrent_versions() {
  assert(fault_count > 0 || !(is_earlier_acknowledged && is_later_applied))
}

/* SetpointServer::apply_write. */
inline apply_write(controller, gateway) {
  d_step {
    IS_DRIVING(controller) && gateway.version != 0 &&
        (gateway.attempt == SECOND_REQUEST || GET_ENTRY(controller) == 0 || GET_ENTRY(controller) == gateway.version) ->
    unpack_controller(controllers[controller]);
    if
    :: !gateway.is_contended ->
       version = MAX(version, gateway.version);
       is_later_applied =
           is_later_applied || gateway.attempt != SECOND_REQUEST && gateway.version > earlier_read_version
    :: else
    fi;
    check_concurrent_versions();
    if
    :: gateway.attempt != SECOND_REQUEST -> entry = gateway.version; is_first_applied = true; assert(!is_first_refused)
    :: else
    fi;
    store_controller(controller)
  }
}

inline end_attempt(gateway) {
  gateway.attempt = NO_ATTEMPT;
  gateway.version = 0;
  gateway.is_contended = false;
  gateway.earlier_version = 0
}

/* The first attempt goes through gateway 0, its retry through gateway 1, and the second request through either. */
inline accept_request(gateway, gateway_index) {
  d_step {
    gateway.attempt == NO_ATTEMPT && sent_attempt_count < RETRY &&
        sent_attempt_count + 1 != (gateway_index == 0 -> RETRY : FIRST_ATTEMPT) ->
    sent_attempt_count++;
    gateway.attempt = sent_attempt_count;
    gateway.earlier_version = (gateway.attempt == RETRY -> first_acknowledged_version : acknowledged_version);
    first_acknowledged_version = (gateway.attempt == RETRY -> 0 : first_acknowledged_version)
  }
}

/* Without a quorum, a gateway refuses only a request that is never retried. */
#if defined(BREAK_REFUSE_RETRY)
#define REFUSABLE_ATTEMPT RETRY
#elif defined(BREAK_REFUSE_FIRST_ATTEMPT)
#define REFUSABLE_ATTEMPT FIRST_ATTEMPT
#else
#define REFUSABLE_ATTEMPT SECOND_REQUEST
#endif

inline abandon_attempt(gateway) {
  d_step {
    gateway.attempt != NO_ATTEMPT ->
    is_first_refused = is_first_refused ||
        gateway.version == 0 && gateway.attempt == REFUSABLE_ATTEMPT && gateway.attempt != SECOND_REQUEST;
    assert(!(is_first_refused && is_first_applied));
    end_attempt(gateway);
    normalise_state()
  }
}

/* The entry with the most votes ranks first, and of those the highest. */
#define RANK_ENTRY(value, absent_controller) \
  (8 * (COUNT_ENTRIES(value) - (GET_ENTRY(absent_controller) == value)) + value)

/* Two quorums share two controllers, which report the other gateway's poll while its attempt lasts. A retry is always
   contended, and so is a first attempt that is slow enough for the controllers to have forgotten such a poll. */
#ifdef BREAK_UNCONTENDED_RETRY
#define IS_RETRY_CONTENDED (read_entry != 0 || gateways[0].attempt == FIRST_ATTEMPT)
#else
#define IS_RETRY_CONTENDED true
#endif
#if defined(BREAK_UNCONTENDED_SLOW_ATTEMPT)
#define IS_OVERTAKEN_ATTEMPT_CONTENDED (read_entry != 0 || gateways[1].attempt == RETRY)
#elif defined(BREAK_NO_POLL_REPORT)
#define IS_OVERTAKEN_ATTEMPT_CONTENDED (read_entry != 0 || gateways[1].attempt != RETRY)
#else
#define IS_OVERTAKEN_ATTEMPT_CONTENDED true
#endif

/* RequestQueue::finish_read. Versions only count here, as they do when plant time is behind the stored version,
   except that without a fault an overtaken first attempt gets a higher version than its retry. */
inline read_quorum(gateway, gateway_index, absent_controller) {
  d_step {
    gateway.attempt != NO_ATTEMPT && gateway.version == 0 &&
        ANSWERING_COUNT - IS_ANSWERING(absent_controller) == QUORUM_SIZE ->
    highest_version = (gateway.attempt == RETRY -> last_version :
                       (gateway.attempt == FIRST_ATTEMPT -> earlier_read_version : 0));
    read_entry = 0;
    for (loop_index : 0 .. CONTROLLER_COUNT - 1) {
      if
      :: loop_index != absent_controller ->
#ifndef BREAK_NO_VERSION_READ
         highest_version = MAX(highest_version, GET_VERSION(loop_index));
#endif
#ifndef BREAK_NO_REQUEST_TABLE
         if
         :: GET_ENTRY(loop_index) != 0 &&
                (read_entry == 0 ||
                 RANK_ENTRY(GET_ENTRY(loop_index), absent_controller) > RANK_ENTRY(read_entry, absent_controller)) ->
            read_entry = GET_ENTRY(loop_index)
         :: else
         fi
#endif
      :: else
      fi
    }
    gateway.version = (gateway.attempt != SECOND_REQUEST && read_entry != 0 -> read_entry :
                       (highest_version / GATEWAY_COUNT + 1) * GATEWAY_COUNT + gateway_index);
    last_version = (gateway_index == 0 -> last_version : gateway.version);
    gateway.is_contended = gateway.attempt == RETRY && IS_RETRY_CONTENDED ||
        gateway.attempt == FIRST_ATTEMPT && earlier_read_version != 0 && IS_OVERTAKEN_ATTEMPT_CONTENDED;
    if
    :: gateway.attempt != SECOND_REQUEST && earlier_read_version == 0 -> earlier_read_version = gateway.version
    :: else
    fi;
    assert(gateway.attempt != SECOND_REQUEST || gateway.version > gateway.earlier_version);
    assert(gateway.attempt != RETRY || gateway.earlier_version == 0 || gateway.version == gateway.earlier_version);
    gateway.earlier_version = 0;
    normalise_state()
  }
}

/* RequestQueue::advance_attempt. One answer is a plurality if the others are lost. */
inline adopt_entry(controller, gateway) {
  d_step {
    gateway.version != 0 && gateway.attempt != SECOND_REQUEST && IS_ANSWERING(controller) &&
        GET_ENTRY(controller) != 0 && GET_ENTRY(controller) != gateway.version ->
    gateway.version = GET_ENTRY(controller);
    gateway.is_contended = true
  }
}

/* RequestQueue::is_reserved. */
inline reserve_version(gateway, absent_controller) {
  d_step {
    gateway.is_contended && ANSWERING_COUNT - IS_ANSWERING(absent_controller) == QUORUM_SIZE &&
        COUNT_ENTRIES(gateway.version) - (GET_ENTRY(absent_controller) == gateway.version) == QUORUM_SIZE ->
    gateway.is_contended = false;
    sync_quorum(absent_controller);
    normalise_state()
  }
}

/* RequestQueue::is_committed. */
inline count_votes(gateway, absent_controller) {
  d_step {
    gateway.version != 0 && ANSWERING_COUNT - IS_ANSWERING(absent_controller) == QUORUM_SIZE ->
    match_count = 0;
    for (loop_index : 0 .. CONTROLLER_COUNT - 1) {
      unpack_controller(controllers[loop_index]);
      match_count = match_count +
          (loop_index != absent_controller && IS_ANSWERING(loop_index) && version >= gateway.version &&
           (gateway.attempt == SECOND_REQUEST || entry == gateway.version))
    }
    if
    :: match_count >= QUORUM_SIZE ->
       acknowledged_version = MAX(acknowledged_version, gateway.version);
       is_earlier_acknowledged =
           is_earlier_acknowledged || gateway.attempt != SECOND_REQUEST && gateway.version == earlier_read_version;
       check_concurrent_versions();
       first_acknowledged_version =
           (gateway.attempt == FIRST_ATTEMPT && sent_attempt_count < RETRY -> gateway.version :
            first_acknowledged_version);
       end_attempt(gateway);
       sync_quorum(absent_controller)
    :: else
    fi;
    normalise_state()
  }
}

#define GET_PEER(offset) ((_pid + offset) % CONTROLLER_COUNT)

/* Process n acts on the nth word of the sorted array. */
active [CONTROLLER_COUNT] proctype run_controller() {
end:
  do
  :: restart_controller(_pid, OLD_DISK)
#ifndef ONLY_OLD_DISK_FAULTS
  :: restart_controller(_pid, EMPTY_DISK)
  :: restart_controller(_pid, KEPT_DISK)
  :: restart_controller(_pid, SYNCED_DISK)
  :: restart_all_controllers()
  :: pause_controller(_pid)
#endif
  :: compare_tables(_pid)
  :: apply_write(_pid, gateways[0])
  :: apply_write(_pid, gateways[1])
  :: adopt_entry(_pid, gateways[0])
  :: adopt_entry(_pid, gateways[1])
  :: follow_peer(_pid, GET_PEER(1))
  :: follow_peer(_pid, GET_PEER(2))
  :: follow_peer(_pid, GET_PEER(3))
  :: repair_table(_pid, GET_PEER(1))
  :: repair_table(_pid, GET_PEER(2))
  :: repair_table(_pid, GET_PEER(3))
  :: start_from_quorum(_pid, GET_PEER(1))
  :: start_from_quorum(_pid, GET_PEER(2))
  :: start_from_quorum(_pid, GET_PEER(3))
  :: start_from_quorum(_pid, CONTROLLER_COUNT)
  od
}

#define GATEWAY_INDEX (_pid - CONTROLLER_COUNT)

active [GATEWAY_COUNT] proctype run_gateway() {
end:
  do
  :: accept_request(gateways[GATEWAY_INDEX], GATEWAY_INDEX)
  :: abandon_attempt(gateways[GATEWAY_INDEX])
  :: read_quorum(gateways[GATEWAY_INDEX], GATEWAY_INDEX, 0)
  :: read_quorum(gateways[GATEWAY_INDEX], GATEWAY_INDEX, 1)
  :: read_quorum(gateways[GATEWAY_INDEX], GATEWAY_INDEX, 2)
  :: read_quorum(gateways[GATEWAY_INDEX], GATEWAY_INDEX, 3)
  :: reserve_version(gateways[GATEWAY_INDEX], 0)
  :: reserve_version(gateways[GATEWAY_INDEX], 1)
  :: reserve_version(gateways[GATEWAY_INDEX], 2)
  :: reserve_version(gateways[GATEWAY_INDEX], 3)
  :: count_votes(gateways[GATEWAY_INDEX], 0)
  :: count_votes(gateways[GATEWAY_INDEX], 1)
  :: count_votes(gateways[GATEWAY_INDEX], 2)
  :: count_votes(gateways[GATEWAY_INDEX], 3)
  od
}
