#include "batch/batch_run.h"
#include "campaign/schedule_builder.h"

namespace peerex {
namespace {

/// All are odd, so that the runs fall on both sides of the premise.
constexpr int kModelRunInterval = 13;
constexpr int kRingRunInterval = 17;
constexpr int kCascadeRunInterval = 61;

struct ModelVariant {
  const char* name;
  /// Overrides of the reference unit, with a tuning that survives the events of a healthy plant.
  std::vector<std::string> settings;
};

const std::vector<ModelVariant> kModelVariants{
    {"GENSAE_IEEET1_IEEEG3",
     {"generator.model=GENSAE", "governor.enabled=true", "governor.model=IEEEG3", "governor.tg=0.2",
      "governor.temporary_droop_pu=0.6", "governor.tr=6", "regulator.model=IEEET1", "regulator.ka=400",
      "regulator.ta=0.02", "regulator.kp=7.3", "regulator.vrmin=-1", "regulator.kc=0", "regulator.te=0.4",
      "regulator.kf=0.03", "regulator.e1=2.5", "regulator.se1=0.1", "regulator.e2=3.5", "regulator.se2=0.4"}},
    {"GENROE_ESAC8B",
     {"generator.model=GENROE", "generator.xq_p=0.4", "generator.tqo_p=0.5", "regulator.model=ESAC8B", "regulator.ka=1",
      "regulator.kpr=60", "regulator.kir=12", "regulator.kdr=10", "regulator.tdr=0.05", "regulator.kp=12",
      "regulator.kc=0", "regulator.te=0.3", "regulator.e1=2.5", "regulator.se1=0.1", "regulator.e2=3.5",
      "regulator.se2=0.4"}},
    {"ESDC1A",
     {"regulator.model=ESDC1A", "regulator.ka=300", "regulator.ta=0.02", "regulator.tb=0", "regulator.tc=0",
      "regulator.kp=10", "regulator.vrmin=-1", "regulator.kc=0", "regulator.ke=0", "regulator.te=0.4",
      "regulator.kf=0.03", "regulator.e1=1.5", "regulator.se1=0.1", "regulator.e2=3", "regulator.se2=0.4"}},
    {"EXST1", {"regulator.model=EXST1"}},
};

bool overrides_any(std::span<const std::string> overrides, std::initializer_list<std::string_view> prefixes) {
  return std::ranges::any_of(overrides, [&](const std::string& text) {
    return std::ranges::any_of(prefixes, [&](auto prefix) { return get_override_key(text).starts_with(prefix); });
  });
}

}  // namespace

std::vector<std::string> add_plant_variants(ScheduleBuilder& builder, int run_index, bool is_full_plant,
                                            std::span<const std::string> overrides) {
  std::vector<std::string> settings;
  if (run_index % kModelRunInterval == kModelRunInterval - 1 && builder.is_plant_healthy &&
      !overrides_any(overrides, {"generator", "regulator", "governor", "unit"})) {
    const ModelVariant& variant = kModelVariants[run_index / (2 * kModelRunInterval) % kModelVariants.size()];
    builder.features.insert(std::string("models.") + variant.name);
    settings = variant.settings;
  }
  if (run_index % kRingRunInterval == kRingRunInterval - 1 && !is_full_plant && overrides.empty()) {
    builder.features.erase("plant.unit_cells");
    builder.features.insert("plant.hsr_ring");
    settings.emplace_back("network.topology=hsr-ring");
  }
  settings.insert(settings.end(), overrides.begin(), overrides.end());
  return settings;
}

std::string add_second_station(ScheduleBuilder& builder, int run_index, std::span<const std::string> overrides) {
  if (run_index % kCascadeRunInterval != kCascadeRunInterval - 1 || !overrides.empty()) return "";
  builder.features.insert("plant.cascade");
  return "station = [{}, { plant.unit_count = 2, generator.h = 4, network.topology = 'unit-cells' }]\n";
}

}  // namespace peerex
