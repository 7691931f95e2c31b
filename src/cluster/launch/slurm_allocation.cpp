#include "cluster/launch/slurm_allocation.h"

#include <fmt/format.h>

#include <regex>
#include <sstream>

#include "core/error.h"

namespace peerex {
namespace {

/// Jobs that share a node get different ranges of kMaxHostCount ports, all below Linux's ephemeral ports.
constexpr int kFirstPort = 10'240;
constexpr int kPortRangeCount = 64;

std::string read_variable(const char* name, const std::string& pattern) {
  const char* const value = std::getenv(name);
  if (value == nullptr) throw InputError("{} is not set; start the hosts with srun", name);
  if (!std::regex_match(value, std::regex(pattern))) throw InputError("{} has the invalid value \"{}\"", name, value);
  return value;
}

std::uint64_t read_number(const char* name) { return std::stoull(read_variable(name, "[0-9]{1,10}")); }

/// Returns the index of each task's node. "2(x3),1" means two tasks on each of three nodes, and one on a fourth.
std::vector<std::size_t> read_task_nodes() {
  const std::string entry_pattern = R"(([1-9][0-9]{0,4})(?:\(x([0-9]{1,5})\))?)";
  const std::string text = read_variable("SLURM_STEP_TASKS_PER_NODE", fmt::format("{0}(,{0})*", entry_pattern));
  const std::regex entry(entry_pattern);
  std::vector<std::size_t> task_nodes;
  std::size_t node = 0;
  for (std::sregex_iterator match(text.begin(), text.end(), entry); match != std::sregex_iterator(); ++match) {
    for (int count = (*match)[2].matched ? std::stoi((*match)[2]) : 1; count > 0; --count) {
      task_nodes.insert(task_nodes.end(), std::stoul((*match)[1]), node++);
      if (task_nodes.size() > kMaxHostCount) throw InputError("the job step has more than {} tasks", kMaxHostCount);
    }
  }
  return task_nodes;
}

/// A node's name need not resolve, so this returns each NodeAddr, in the order of the step's list.
std::vector<std::string> query_node_addresses() {
  // The shell expands the variable as one word, and does not interpret its value.
  constexpr const char* kCommand = R"(scontrol --oneliner show node "$SLURM_STEP_NODELIST")";
  FILE* const pipe = popen(kCommand, "re");
  if (pipe == nullptr) check_system_call(-1, kCommand);
  std::string output;
  for (int character = 0; (character = std::fgetc(pipe)) != EOF;) output += static_cast<char>(character);
  if (pclose(pipe) != 0) throw InputError("`{}` failed: {}", kCommand, output);

  constexpr std::string_view kKey = "NodeAddr=";
  std::vector<std::string> addresses;
  std::istringstream words(output);
  for (std::string word; words >> word;) {
    if (word.starts_with(kKey)) addresses.push_back(word.substr(kKey.size()));
  }
  return addresses;
}

}  // namespace

bool is_slurm_task() { return std::getenv("SLURM_STEP_NODELIST") != nullptr; }

SlurmAllocation read_slurm_allocation() {
  const std::vector<std::size_t> task_nodes = read_task_nodes();
  const std::uint64_t own_task = read_number("SLURM_PROCID");
  // Checking all tasks of the node makes each of them refuse. One that continued would wait for the others for ever.
  std::vector<std::size_t> expected_tasks;
  for (std::size_t task = 0; task < task_nodes.size() && own_task < task_nodes.size(); ++task) {
    if (task_nodes[task] == task_nodes[own_task]) expected_tasks.push_back(task);
  }
  if (const std::string tasks = read_variable("SLURM_GTIDS", "[0-9,]+");
      tasks != fmt::to_string(fmt::join(expected_tasks, ","))) {
    throw InputError("this node has the tasks {}, which is no block distribution; use srun --distribution=block",
                     tasks);
  }
  const std::vector<std::string> node_addresses = query_node_addresses();
  if (node_addresses.size() != task_nodes.back() + 1) {
    throw InputError("scontrol gave {} addresses for the job step's {} nodes", node_addresses.size(),
                     task_nodes.back() + 1);
  }
  auto port = static_cast<int>(kFirstPort + read_number("SLURM_JOB_ID") % kPortRangeCount * kMaxHostCount);
  SlurmAllocation allocation{{}, static_cast<HostId>(own_task)};
  for (const std::size_t node : task_nodes) allocation.addresses.push_back({"", node_addresses[node], port++});
  return allocation;
}

}  // namespace peerex
