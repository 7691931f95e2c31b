#include "operator/runner/backup_file.h"

#include <archive.h>
#include <archive_entry.h>
#include <fcntl.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "config/scenario.h"
#include "core/error.h"

#include "history/checksum.h"
#include "operator/audit/audit_permissions.h"
#include "operator/plant/durable_files.h"
#include "operator/runner/cycle_marker.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using Archive = std::unique_ptr<archive, int (*)(archive*)>;

constexpr int kFormatVersion = 1;
/// The last entry, with the checksum of each other one.
constexpr std::string_view kManifestName = "backup.json";
constexpr std::size_t kBlockBytes = 1 << 16;
/// Above the size of any file that a plant writes.
constexpr std::int64_t kMaxFileBytes = std::int64_t{1} << 30;
/// A restore unpacks into this subdirectory first.
constexpr std::string_view kUnpackedName = ".restoring";

/// The backups of release 0.4.0 have one mode for all entries, so it follows from the name.
unsigned get_entry_mode(const fs::path& name, unsigned default_mode) {
  return name.parent_path() == PlantDirectory({}).get_audit_directory() ? kAuditFileMode : default_mode;
}

void add_file(BackupFiles& files, const PlantDirectory& directory, const fs::path& path) {
  files[path.lexically_relative(directory.get_path())] = [path] { return read_file(path); };
}

/// Adds the present content of a file that can only grow or be deleted, without reading it now.
void add_growing_file(BackupFiles& files, const PlantDirectory& directory, const fs::path& path) {
  const auto file = std::make_shared<FileDescriptor>(open_file(path, O_RDONLY));
  files[path.lexically_relative(directory.get_path())] = [file, size = file_size(path)] {
    return read_file(fmt::format("/proc/self/fd/{}", file->get())).substr(0, size);
  };
}

/// Returns the checksum of each file that it has written below `destination`, and the manifest.
std::pair<json, std::string> unpack_files(const fs::path& path, const fs::path& destination) {
  const Archive reader(archive_read_new(), archive_read_free);
  const auto require_success = [&](bool has_succeeded) {
    const char* const cause = archive_error_string(reader.get());
    if (!has_succeeded)
      throw InputError("{} is no intact backup: {}", path.string(), cause != nullptr ? cause : "it is truncated");
  };
  archive_read_support_filter_zstd(reader.get());
  archive_read_support_format_tar(reader.get());
  require_success(archive_read_open_filename(reader.get(), path.c_str(), kBlockBytes) == ARCHIVE_OK);
  json checksums = json::object();
  std::string manifest;
  archive_entry* entry = nullptr;
  for (int status = 0; (status = archive_read_next_header(reader.get(), &entry)) != ARCHIVE_EOF;) {
    require_success(status == ARCHIVE_OK && archive_entry_pathname(entry) != nullptr);
    const fs::path name = archive_entry_pathname(entry);
    const bool is_plant_file = name.native().starts_with("nodes/") || name.native().starts_with("operator/");
    if (archive_entry_filetype(entry) != AE_IFREG || archive_entry_size(entry) > kMaxFileBytes ||
        std::ranges::count(name, fs::path("..")) > 0 || (!is_plant_file && name != kManifestName))
      throw InputError("{} is no backup of a plant: it has the entry {}", path.string(), name.string());
    std::string content(archive_entry_size(entry), '\0');
    require_success(archive_read_data(reader.get(), content.data(), content.size()) == std::ssize(content));
    if (!is_plant_file) {
      manifest = std::move(content);
      continue;
    }
    checksums[name.string()] = compute_checksum_text(content);
    create_directories((destination / name).parent_path());
    write_all(open_file(destination / name, O_WRONLY | O_CREAT | O_TRUNC, get_entry_mode(name, 0666)),
              std::as_bytes(std::span(content)));
  }
  return {std::move(checksums), std::move(manifest)};
}

void verify_files(const fs::path& path, const json& checksums, const std::string& manifest_text) {
  const json manifest = json::parse(manifest_text, nullptr, false);
  if (!manifest.contains("format_version") || !manifest.contains("files"))
    throw InputError("{} is no intact backup: {} is missing or invalid", path.string(), kManifestName);
  if (manifest["format_version"] != kFormatVersion) {
    throw InputError("{}: expected format_version {}, got {}; use the release that wrote it", path.string(),
                     kFormatVersion, manifest["format_version"].dump());
  }
  if (const json changes = json::diff(manifest["files"], checksums); !changes.empty()) {
    throw InputError("{} is no intact backup: the checksum of {} is wrong", path.string(),
                     changes[0]["path"].empty() ? "" : json::json_pointer(changes[0]["path"]).back());
  }
}

}  // namespace

BackupFiles capture_state_files(const PlantDirectory& directory, Cycle cycle_limit) {
  BackupFiles files{{fmt::format("operator/{}{}", kCycleMarkerPrefix, cycle_limit), [] { return std::string(); }}};
  for (const fs::path& path : list_durable_state_files(directory)) {
    if (path.parent_path() == directory.get_audit_directory()) {
      add_growing_file(files, directory, path);
    } else if (!path.filename().native().starts_with(kCycleMarkerPrefix)) {
      files[path.lexically_relative(directory.get_path())] = [content = read_file(path)] { return content; };
    }
  }
  for (const PlantDirectory& run : directory.list_ended_runs()) {
    for (const fs::path& path : list_regular_files(run.get_path() / "nodes")) add_file(files, directory, path);
    if (exists(run.get_unarchived_index_path())) add_file(files, directory, run.get_unarchived_index_path());
  }
  return files;
}

void write_backup(const fs::path& path, const BackupFiles& files) {
  if (exists(path)) throw InputError("{} exists; a backup never replaces a file", path.string());
  const fs::path temporary_path = fmt::format("{}.{}.tmp", path.string(), getpid());
  const FileDescriptor file = open_file(temporary_path, O_WRONLY | O_CREAT | O_TRUNC, 0600);
  const std::shared_ptr<void> remove_temporary(nullptr, [&](void*) { unlink(temporary_path.c_str()); });
  const Archive writer(archive_write_new(), archive_write_free);
  const auto require_success = [&](bool has_succeeded) {
    if (!has_succeeded) throw std::system_error(archive_errno(writer.get()), std::generic_category(), path);
  };
  require_success(archive_write_add_filter_zstd(writer.get()) == ARCHIVE_OK &&
                  archive_write_set_format_pax_restricted(writer.get()) == ARCHIVE_OK &&
                  archive_write_open_fd(writer.get(), file.get()) == ARCHIVE_OK);
  const auto write_entry = [&](const std::string& name, const std::string& content) {
    const std::unique_ptr<archive_entry, void (*)(archive_entry*)> entry(archive_entry_new(), archive_entry_free);
    archive_entry_set_pathname(entry.get(), name.c_str());
    archive_entry_set_mode(entry.get(), AE_IFREG | get_entry_mode(name, 0644));
    archive_entry_set_mtime(entry.get(), std::time(nullptr), 0);
    archive_entry_set_size(entry.get(), std::ssize(content));
    require_success(archive_write_header(writer.get(), entry.get()) == ARCHIVE_OK &&
                    archive_write_data(writer.get(), content.data(), content.size()) == std::ssize(content));
  };
  json manifest{{"format_version", kFormatVersion}};
  for (const auto& [name, read_content] : files) {
    const std::string content = read_content();
    write_entry(name, content);
    manifest["files"][name] = compute_checksum_text(content);
  }
  write_entry(std::string(kManifestName), manifest.dump(1) + '\n');
  require_success(archive_write_close(writer.get()) == ARCHIVE_OK);
  sync_file(temporary_path);
  rename(temporary_path, path);
  sync_directory(absolute(path).parent_path());
}

void back_up_stopped_plant(const PlantDirectory& directory, const fs::path& path) {
  const PlantState state = directory.read_state();
  const FileDescriptor lock = directory.acquire_lock();
  const bool is_host = exists(directory.get_host_path());
  if (is_host &&
      (!state.has_finished || state.has_stopped_alone || exists(directory.get_path() / kLegacyAgreementPath))) {
    throw InputError("the host in {} may lack some of its plant's data; start the plant, and back it up while it runs",
                     directory.get_path().string());
  }
  const PlantConfig plant = load_scenario(directory.get_scenario_path()).plant;
  BackupFiles files =
      capture_state_files(directory, std::max(state.cycle_limit, read_marked_cycle_limit(directory, plant)));
  for (const fs::path& file : list_regular_files(directory.get_path() / "nodes")) add_file(files, directory, file);
  write_backup(path, files);
}

std::size_t restore_backup(const fs::path& path, const PlantDirectory& directory) {
  const fs::path& root = directory.get_path();
  if (exists(root) && !is_directory(root)) throw InputError("--directory {} is no directory", root.string());
  for (const fs::path& entry : exists(root) ? fs::directory_iterator(root) : fs::directory_iterator()) {
    if (entry.filename() != "lost+found" && entry.filename() != kUnpackedName) {
      throw InputError("directory {} is not empty, and a restore never replaces data; choose another --directory",
                       root.string());
    }
  }
  const PlantDirectory unpacked(root / kUnpackedName);
  remove_all(unpacked.get_path());
  const std::shared_ptr<void> remove_unpacked(nullptr, [&](void*) {
    std::error_code error;
    remove_all(unpacked.get_path(), error);
  });
  const auto [checksums, manifest] = unpack_files(path, unpacked.get_path());
  verify_files(path, checksums, manifest);
  unpacked.write_state({.has_finished = true});
  unpacked.sync_files();
  for (const char* name : {"nodes", "operator"}) {
    if (exists(unpacked.get_path() / name)) rename(unpacked.get_path() / name, root / name);
  }
  directory.sync_files();
  return checksums.size();
}

}  // namespace peerex
