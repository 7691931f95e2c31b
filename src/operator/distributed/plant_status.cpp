#include "operator/distributed/plant_status.h"

#include "cluster/agreement/agreement_file.h"
#include "operator/distributed/run_start.h"

namespace peerex {

SharedState read_shared_state(const PlantDirectory& directory) {
  const auto state = AgreementFile{directory.get_state_directory() / "replication/agreement", "up"}.load_state();
  return state && state->decision.version > 0 ? decode_shared_state(state->decision.value) : SharedState();
}

PlantStatus read_plant_status(const PlantDirectory& directory) {
  return {read_shared_state(directory).identifier, read_run_number(directory)};
}

}  // namespace peerex
