#include "batch/batch_document.h"

#include "core/error.h"
#include "history/checksum.h"
#include "history/run_origin.h"
#include "simulator/runner/memory_run.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;

constexpr std::uintmax_t kMaxDocumentBytes = std::uintmax_t{512} << 20;
constexpr int kMaxDocumentDepth = 16;
constexpr std::size_t kMaxQuotedValueBytes = 200;

/// Version 1 of campaign.json has no member `batch`.
int get_format_version(BatchKind kind) { return kind == BatchKind::kCampaign ? 2 : 1; }

/// It omits the throughput, which is all that depends on the machine.
std::string compute_checksum(BatchJson content) {
  content.erase("throughput");
  content.erase("checksum");
  return compute_checksum_text(format_json_line(content));
}

BatchJson parse_document_text(const fs::path& path) {
  if (const std::uintmax_t size = file_size(path); size > kMaxDocumentBytes)
    throw InputError("{} has {} bytes; the limit is {}", path.string(), size, kMaxDocumentBytes);
  return BatchJson::parse(read_file(path), [&](int depth, BatchJson::parse_event_t, BatchJson&) {
    if (depth <= kMaxDocumentDepth) return true;
    throw InputError("{} is nested more than {} levels deep", path.string(), kMaxDocumentDepth);
  });
}

std::string quote_value(const BatchJson& value) {
  const std::string text = value.dump(-1, ' ', true, BatchJson::error_handler_t::replace);
  return text.size() > kMaxQuotedValueBytes ? text.substr(0, kMaxQuotedValueBytes) + "..." : text;
}

}  // namespace

std::string_view describe_kind(BatchKind kind) {
  return kind == BatchKind::kContingency ? "contingency study" : get_name(kind);
}

Verdict BatchDocument::get_verdict() const {
  return parse_enum<Verdict>(is_complete ? results.value("verdict", "") : "").value_or(Verdict::kNoVerdict);
}

std::string BatchDocument::describe_scope(std::string_view unit_name) const {
  if (!is_complete)
    return fmt::format(" This is unfinished: the {} has {} {}. Repeat its command with --resume to continue.",
                       describe_kind(kind), task_count, unit_name);
  if (shard.count == 1) return "";
  return fmt::format(" This is only shard {}; peerex merge gives the verdict of all {} {}.", shard.format_text(),
                     task_count, unit_name);
}

fs::path get_document_path(const fs::path& directory, BatchKind kind) {
  return directory / fmt::format("{}.json", get_name(kind));
}

fs::path get_page_path(const fs::path& directory, BatchKind kind) {
  return directory / fmt::format("{}.html", get_name(kind));
}

fs::path get_csv_path(const fs::path& directory, BatchKind kind) {
  return directory / fmt::format("{}.csv", get_name(kind));
}

std::string get_scenario_directory_name(BatchKind kind) {
  return std::array{"failures", "points", "cases"}[static_cast<std::size_t>(kind)];
}

void write_document(const fs::path& directory, const BatchDocument& document) {
  BatchJson content{{"format_version", get_format_version(document.kind)}, {"verdict", nullptr}};
  content.update(document.results);
  content["verdict"] = get_name(document.get_verdict());

  content["batch"] = {{"definition", document.definition},     {"task_count", document.task_count},
                      {"shard", document.shard.format_text()}, {"finished_tasks", document.finished_tasks.get_ranges()},
                      {"is_complete", document.is_complete},   {"program_checksums", document.program_checksums}};
  content["batch"]["file_checksums"] = document.file_checksums;
  if (!document.conflict.empty()) content["batch"]["conflict"] = document.conflict;
  content["throughput"].update({{"job_count", document.job_count}, {"wall_s", document.wall_s}});
  content["checksum"] = compute_checksum(content);

  const fs::path scenario_directory = directory / get_scenario_directory_name(document.kind);
  for (const fs::path& path : {scenario_directory / "original", scenario_directory, directory}) {
    if (is_directory(scenario_directory) && is_directory(path)) sync_directory(path);
  }
  replace_file_durably(get_document_path(directory, document.kind),
                       content.dump(2, ' ', false, BatchJson::error_handler_t::replace) + "\n");
}

BatchDocument read_document(const fs::path& directory, BatchKind kind) {
  const fs::path path = get_document_path(directory, kind);
  try {
    BatchJson content = parse_document_text(path);
    if (content.at("format_version") != get_format_version(kind)) {
      throw InputError("{} has format_version {}; only version {} records which runs have finished", path.string(),
                       quote_value(content["format_version"]), get_format_version(kind));
    }
    if (content.at("checksum") != compute_checksum(content))
      throw InputError("{} does not match its checksum: it was edited or damaged", path.string());
    const BatchJson& batch = content.at("batch");
    if (batch.contains("conflict"))
      throw InputError("{} cannot be trusted: {}; repeat the {} with --force", path.string(),
                       batch["conflict"].get<std::string>(), describe_kind(kind));
    BatchDocument document{.kind = kind,
                           .definition = batch.at("definition"),
                           .task_count = batch.at("task_count"),
                           .shard = Shard::parse_text(batch.at("shard")),
                           .is_complete = batch.at("is_complete"),
                           .program_checksums = batch.value("program_checksums", std::set<std::string>()),
                           .file_checksums = batch.value("file_checksums", std::map<std::string, std::string>()),
                           .job_count = content.at("throughput").at("job_count"),
                           .wall_s = content.at("throughput").at("wall_s")};
    for (const BatchJson& range : batch.at("finished_tasks"))
      document.finished_tasks.add_range(range.at(0), range.at(1));
    for (const char* const key : {"format_version", "batch", "checksum"}) content.erase(key);
    document.results = std::move(content);
    return document;
  } catch (const BatchJson::exception& error) {
    throw InputError("{} is damaged: {}", path.string(), error.what());
  } catch (const std::system_error& error) {
    throw InputError("cannot read {}: {}", path.string(), error.code().message());
  }
}

std::string find_definition_difference(const BatchDocument& actual, const BatchDocument& expected) {
  if (actual.kind != expected.kind)
    return fmt::format("a {} instead of a {}", describe_kind(actual.kind), describe_kind(expected.kind));
  // The program comes first, because another release can have other members and checksums for the same input.
  std::vector<std::string> names{"program"};
  for (const auto& member : expected.definition.items()) names.push_back(member.key());
  for (const std::string& name : names) {
    const BatchJson value = actual.definition.value(name, BatchJson());
    const BatchJson expected_value = expected.definition.value(name, BatchJson());
    if (format_json_line(value) != format_json_line(expected_value))
      return fmt::format("{} {} instead of {}", name, quote_value(value), quote_value(expected_value));
  }
  return "";
}

std::string identify_program() {
  static const std::string kIdentity = [] {
    const MemoryRun run(parse_scenario(R"(
      duration_ms = 60
      plant.unit_count = 1
      event = [{ at_ms = 5, type = "grid_fault", duration_ms = 10, reactance_pu = 0.1 },
               { at_ms = 7, type = "crash", target = "u01.c1", duration_ms = 5 },
               { at_ms = 20, type = "setpoint", target = "u01", value_pu = 1.01 }])"),
                        {});
    return fmt::format("{} {}", make_run_origin("").value("version", ""), run.get_result().digest);
  }();
  return kIdentity;
}

std::string format_json_line(const BatchJson& value) {
  return value.dump(-1, ' ', false, BatchJson::error_handler_t::replace);
}

}  // namespace peerex
