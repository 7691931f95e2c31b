#include <fmt/core.h>

#include "cli/shared_options.h"
#include "config/dyr_import.h"
#include "config/text_input.h"
#include "core/diagnostic.h"

namespace peerex {
namespace {

class ImportCommand : public Subcommand {
 public:
  void add_options(std::vector<Option>& options) override {
    options = {
        {.name = "FILE", .destination = &input_path_, .description = "PSS/E .dyr file", .is_required = true},
        {"--output", &output_path_, "The plant file to create; the default is standard output"},
        {"--machine", &import_options_.machines, "BUS:ID of the next unit's machine; the default is every hydro one"},
        {.name = "--frequency-hz",
         .destination = &import_options_.frequency_hz,
         .description = "Rated frequency",
         .choices = {"50", "60"}},
    };
  }

  int run_command() override {
    const DyrImport result = import_dyr(read_input_file(input_path_), input_path_, import_options_);
    for (const std::string& notice : result.notices) print_diagnostic("{}: {}\n", input_path_.string(), notice);
    if (output_path_.empty()) {
      fmt::print("{}", result.plant_text);
    } else {
      create_output_file(output_path_, result.plant_text);
    }
    return 0;
  }

 private:
  std::filesystem::path input_path_;
  std::filesystem::path output_path_;
  DyrImportOptions import_options_;
};

const CommandRegistration<ImportCommand> kRegistration(
    "import", "Convert the machines, governors and regulators of a PSS/E .dyr file to a plant file");

}  // namespace
}  // namespace peerex
