#include "operator/service/trigger_journal.h"

#include <algorithm>
#include <cstring>

#include "nodes/records/record.h"
#include "nodes/records/trigger_keys.h"
#include "operator/service/unarchived_index.h"

namespace peerex {
namespace {

/// The file starts with this many slots, and grows by as many.
constexpr std::size_t kSlotCount = 1024;
constexpr std::uint8_t kJournalFormatVersion = 1;
constexpr std::size_t kMaxAcceptedCycleCount = 64;
/// The unit's nodes see an event within this many cycles.
constexpr Cycle kDetectionCycleCount = 3;

}  // namespace

TriggerJournal::TriggerJournal(const PlantDirectory& directory, const PlantConfig& plant)
    : path_(directory.get_state_directory() / "triggers.bin"),
      plant_(plant),
      accepted_cycles_(plant.layout.unit_count) {
  const std::string content = exists(path_) ? read_file(path_) : "";
  const std::size_t stored_count = content.size() / sizeof(Slot);
  slots_.resize(std::max(kSlotCount, stored_count));
  std::memcpy(static_cast<void*>(slots_.data()), content.data(), stored_count * sizeof(Slot));
}

TriggerJournal::Slot TriggerJournal::make_slot(const Trigger& trigger, int sensor_count) {
  Slot slot{trigger.second, trigger.first, kJournalFormatVersion, static_cast<std::uint8_t>(sensor_count)};
  slot.crc32c = compute_crc32c(get_bytes(slot).first(offsetof(Slot, crc32c)));
  return slot;
}

bool TriggerJournal::is_used(const Slot& slot) {
  return slot == make_slot({slot.unit, slot.trigger_cycle}, slot.sensor_count);
}

std::vector<TriggerJournal::Slot>::iterator TriggerJournal::find_slot(const Trigger& trigger) {
  return std::ranges::find_if(
      slots_, [&](const Slot& slot) { return Trigger(slot.unit, slot.trigger_cycle) == trigger && is_used(slot); });
}

std::vector<RecordObservation> TriggerJournal::list_unarchived_records() const {
  const std::scoped_lock lock(mutex_);
  std::vector<RecordObservation> reports;
  for (const Slot& slot : slots_) {
    if (!is_used(slot) || slot.unit >= plant_.layout.unit_count) continue;
    const RecordKey trigger{.unit = slot.unit, .trigger_cycle = slot.trigger_cycle};
    const int present_count = plant_.layout.sensors_per_unit;
    const int sensor_count = slot.sensor_count == 0 ? present_count : std::min<int>(slot.sensor_count, present_count);
    for (const RecordKey key : get_trigger_keys(trigger, sensor_count))
      reports.push_back(make_loss_report(plant_.layout, key, RecordLossReason::kNotArchived));
  }
  return reports;
}

void TriggerJournal::add_observation(const RecordObservation& observation) {
  const std::scoped_lock lock(mutex_);
  if (observation.stage == RecordStage::kTriggered) {
    std::set<Cycle>& cycles = accepted_cycles_.at(observation.unit);
    cycles.insert(observation.trigger_cycle);
    if (cycles.size() > kMaxAcceptedCycleCount) cycles.erase(cycles.begin());
  } else if (observation.reason != RecordLossReason::kNotArchived) {
    // From one outcome on its disk, an archive knows that the unit's other records are due.
    const auto slot = find_slot({observation.unit, observation.trigger_cycle});
    if (slot == slots_.end()) return;
    *slot = {};
    has_changed_ = true;
  }
}

bool TriggerJournal::add_trigger(UnitId unit, Cycle cycle) {
  const std::scoped_lock lock(mutex_);
  const Cycle holdoff_cycles = get_trigger_holdoff_cycles(plant_);
  const auto accepted = accepted_cycles_[unit].lower_bound(cycle - holdoff_cycles);
  if (accepted == accepted_cycles_[unit].end() || *accepted > cycle + holdoff_cycles + kDetectionCycleCount)
    return false;
  insert_trigger({unit, *accepted});
  return true;
}

void TriggerJournal::insert_trigger(const Trigger& trigger) {
  if (find_slot(trigger) != slots_.end()) return;
  const auto get_cycle = [](const Slot& other) { return is_used(other) ? other.trigger_cycle : kNoCycle; };
  auto destination = std::ranges::min_element(slots_, {}, get_cycle);
  if (is_used(*destination) && slots_.size() * plant_.layout.sensors_per_unit < UnarchivedIndex::kMaxRecordCount)
    destination = slots_.insert(slots_.end(), kSlotCount, {});
  *destination = make_slot(trigger, plant_.layout.sensors_per_unit);
  has_changed_ = true;
}

void TriggerJournal::write_changes() {
  const std::scoped_lock lock(mutex_);
  if (!has_changed_) return;
  overwrite_file(path_, std::as_bytes(std::span(slots_)));
  has_changed_ = false;
}

}  // namespace peerex
