#include "operator/runner/backup_file.h"

#include <archive.h>
#include <archive_entry.h>
#include <fcntl.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "core/directory_change.h"
#include "core/error.h"
#include "core/file_tree.h"
#include "history/checksum.h"
#include "operator/audit/audit_permissions.h"
#include "simulator/runner/run_directory.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using Archive = std::unique_ptr<archive, int (*)(archive*)>;

constexpr int kFormatVersion = 1;
/// Of a backup in which some entries are hard links.
constexpr int kLinksFormatVersion = 2;
/// The last entry, with the checksum of each other one.
constexpr std::string_view kManifestName = "backup.json";
constexpr std::size_t kBlockBytes = 1 << 16;
/// A restore unpacks into this subdirectory first, and deletes it last.
constexpr std::string_view kUnpackedName = ".restoring";

/// The backups of release 0.4.0 have one mode for all entries, so it follows from the name.
unsigned get_entry_mode(const fs::path& name, unsigned default_mode) {
  return name.parent_path() == PlantDirectory({}).get_audit_directory() ? kAuditFileMode : default_mode;
}

/// Finds the records of an ended run that equal those of the same archive in the plant or in an earlier ended run.
class RecordLinks {
 public:
  /// Returns the name of the first entry with this record, unless that is `name`.
  std::optional<std::string> add_entry(const fs::path& name, const std::string& checksum) {
    if (name.parent_path().filename() != "records") return std::nullopt;
    const std::string key = name.parent_path().parent_path().filename() / name.filename() / checksum;
    const std::string& first_name = first_names_.try_emplace(key, name).first->second;
    return first_name == name ? std::nullopt : std::optional(first_name);
  }

 private:
  std::map<std::string, std::string> first_names_;
};

/// A key of the manifest must be valid UTF-8.
bool is_valid_utf8(const std::string& name) {
  return json::parse(json(name).dump(-1, ' ', false, json::error_handler_t::ignore)) == name;
}

[[noreturn]] void reject_existing_file(const fs::path& path) {
  throw InputError("{} exists; a backup never replaces a file", path.string());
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
  RecordLinks links;
  archive_entry* entry = nullptr;
  for (int status = 0; (status = archive_read_next_header(reader.get(), &entry)) != ARCHIVE_EOF;) {
    require_success(status == ARCHIVE_OK && archive_entry_pathname(entry) != nullptr);
    const fs::path name = archive_entry_pathname(entry);
    const bool is_plant_file = name.native().starts_with("nodes/") || name.native().starts_with("operator/");
    const char* const link_target = archive_entry_hardlink(entry);
    const bool is_valid_type = link_target != nullptr ? is_plant_file && checksums.contains(link_target)
                                                      : archive_entry_filetype(entry) == AE_IFREG;
    if (!is_valid_type || std::cmp_greater(archive_entry_size(entry), kMaxBackupEntryBytes) ||
        checksums.contains(name.string()) || std::ranges::count(name, fs::path("..")) > 0 ||
        (!is_plant_file && name != kManifestName))
      throw InputError("{} is no backup of a plant: it has the entry {}", path.string(), name.string());
    std::string content(archive_entry_size(entry), '\0');
    require_success(archive_read_data(reader.get(), content.data(), content.size()) == std::ssize(content));
    if (!is_plant_file) {
      manifest = std::move(content);
      continue;
    }
    if (link_target != nullptr) content = read_file(destination / link_target);
    const std::string checksum = compute_checksum_text(content);
    checksums[name.string()] = checksum;
    create_directories((destination / name).parent_path());
    // The content decides, because format version 1 has a copy of each record in each ended run.
    if (const std::optional<std::string> first_name = links.add_entry(name, checksum)) {
      link_or_copy_file(destination / *first_name, destination / name);
    } else {
      write_all(open_file(destination / name, O_WRONLY | O_CREAT | O_EXCL, get_entry_mode(name, 0666)),
                std::as_bytes(std::span(content)));
    }
  }
  return {std::move(checksums), std::move(manifest)};
}

void verify_files(const fs::path& path, const json& checksums, const std::string& manifest_text) {
  const json manifest = json::parse(manifest_text, nullptr, false);
  if (!manifest.contains("format_version") || !manifest.contains("files"))
    throw InputError("{} is no intact backup: {} is missing or invalid", path.string(), kManifestName);
  if (manifest["format_version"] != kFormatVersion && manifest["format_version"] != kLinksFormatVersion) {
    throw InputError("{}: expected format_version {} or {}, got {}; use the release that wrote it", path.string(),
                     kFormatVersion, kLinksFormatVersion, manifest["format_version"].dump());
  }
  if (const json changes = json::diff(manifest["files"], checksums); !changes.empty()) {
    throw InputError("{} is no intact backup: the checksum of {} is wrong", path.string(),
                     changes[0]["path"].empty() ? "" : json::json_pointer(changes[0]["path"]).back());
  }
}

}  // namespace

BackupOutput::BackupOutput(fs::path path) : path_(std::move(path)) {
  if (exists(symlink_status(path_))) reject_existing_file(path_);
  // A file without a name disappears however the process ends. NFS and FAT have none.
  if (const int file = open(absolute(path_).parent_path().c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600); file >= 0) {
    file_ = FileDescriptor(file);
    return;
  }
  temporary_path_ = path_.string() + ".XXXXXX.tmp";
  const std::string operation = "cannot create " + path_.string();
  file_ = FileDescriptor(check_system_call(mkostemps(temporary_path_.data(), 4, O_CLOEXEC), operation));
}

BackupOutput::~BackupOutput() {
  if (!temporary_path_.empty()) unlink(temporary_path_.c_str());
}

void BackupOutput::append_bytes(ByteView bytes) {
  write_at(file_, std::exchange(size_, size_ + bytes.size()), bytes, "cannot write " + path_.string());
}

void BackupOutput::commit() {
  const std::string operation = "cannot write " + path_.string();
  check_system_call(fdatasync(file_.get()), operation);
  const std::string descriptor_path = fmt::format("/proc/self/fd/{}", file_.get());
  int result = temporary_path_.empty()
                   ? linkat(AT_FDCWD, descriptor_path.c_str(), AT_FDCWD, path_.c_str(), AT_SYMLINK_FOLLOW)
                   : renameat2(AT_FDCWD, temporary_path_.c_str(), AT_FDCWD, path_.c_str(), RENAME_NOREPLACE);
  // NFS lacks that flag, and FAT lacks links.
  if (result != 0 && errno == EINVAL) result = link(temporary_path_.c_str(), path_.c_str());
  if (result != 0 && errno == EEXIST) reject_existing_file(path_);
  check_system_call(result, operation);
  sync_directory(absolute(path_).parent_path());
}

void write_backup(const BackupFiles& files, const std::function<void(ByteView)>& write_bytes) {
  // No exception may pass through the library.
  struct Sink {
    const std::function<void(ByteView)>& write_bytes;
    std::exception_ptr error;
  } sink{write_bytes};
  const auto write_block = [](archive*, void* context, const void* data, std::size_t size) -> la_ssize_t {
    Sink& destination = *static_cast<Sink*>(context);
    try {
      if (!destination.error) destination.write_bytes({static_cast<const std::byte*>(data), size});
    } catch (const std::exception&) {
      destination.error = std::current_exception();
    }
    return static_cast<la_ssize_t>(size);
  };
  const Archive writer(archive_write_new(), archive_write_free);
  const auto require_success = [&](bool has_succeeded) {
    if (sink.error) std::rethrow_exception(sink.error);
    if (!has_succeeded) throw std::system_error(archive_errno(writer.get()), std::generic_category(), "libarchive");
  };
  require_success(archive_write_add_filter_zstd(writer.get()) == ARCHIVE_OK &&
                  archive_write_set_format_pax_restricted(writer.get()) == ARCHIVE_OK &&
                  archive_write_set_options(writer.get(), "hdrcharset=BINARY") == ARCHIVE_OK &&
                  archive_write_set_bytes_in_last_block(writer.get(), 1) == ARCHIVE_OK &&
                  archive_write_open(writer.get(), &sink, nullptr, write_block, nullptr) == ARCHIVE_OK);
  const auto write_entry = [&](const std::string& name, const std::string& content, const char* link_target) {
    const std::unique_ptr<archive_entry, void (*)(archive_entry*)> entry(archive_entry_new(), archive_entry_free);
    archive_entry_set_pathname(entry.get(), name.c_str());
    archive_entry_set_hardlink(entry.get(), link_target);
    archive_entry_set_mode(entry.get(), AE_IFREG | get_entry_mode(name, 0644));
    archive_entry_set_mtime(entry.get(), std::time(nullptr), 0);
    archive_entry_set_size(entry.get(), std::ssize(content));
    require_success(archive_write_header(writer.get(), entry.get()) == ARCHIVE_OK &&
                    archive_write_data(writer.get(), content.data(), content.size()) == std::ssize(content));
  };
  json manifest{{"format_version", kFormatVersion}};
  RecordLinks links;
  for (const auto& [name, read_content] : files) {
    const std::string content = read_content();
    if (content.size() > kMaxBackupEntryBytes || !is_valid_utf8(name)) {
      throw InputError(
          "the plant has not written {}, which has over {} MiB or no UTF-8 name; move it out of its directory", name,
          kMaxBackupEntryBytes >> 20);
    }
    const std::string checksum = compute_checksum_text(content);
    if (const std::optional<std::string> target = links.add_entry(name, checksum)) {
      write_entry(name, "", target->c_str());
      manifest["format_version"] = kLinksFormatVersion;
    } else {
      write_entry(name, content, nullptr);
    }
    manifest["files"][name] = checksum;
  }
  write_entry(std::string(kManifestName), manifest.dump(1) + '\n', nullptr);
  require_success(archive_write_close(writer.get()) == ARCHIVE_OK);
}

std::size_t restore_backup(const fs::path& path, const PlantDirectory& directory) {
  const fs::path& root = directory.get_path();
  if (exists(root) && !is_directory(root)) throw InputError("--directory {} is no directory", root.string());
  const auto require_empty_directory = [&] {
    for (const fs::path& entry : fs::directory_iterator(root)) {
      if (entry.filename() == "lost+found" || entry.filename() == kUnpackedName) continue;
      throw InputError("directory {} is not empty, and a restore never replaces data; choose another --directory",
                       root.string());
    }
  };
  create_durable_directories(root);
  if (directory.has_state()) require_empty_directory();
  const FileDescriptor lock = lock_output_directory(root);
  const PlantDirectory unpacked(root / kUnpackedName);
  if (exists(unpacked.get_path())) complete_directory_change(root);
  require_empty_directory();
  create_directory(unpacked.get_path());
  sync_directory(root);
  clear_directory(unpacked.get_path());
  std::optional<DirectoryChange> change(root);
  std::size_t file_count = 0;
  try {
    const auto [checksums, manifest] = unpack_files(path, unpacked.get_path());
    verify_files(path, checksums, manifest);
    file_count = checksums.size();
    unpacked.write_state({.has_finished = true});
    for (const char* name : {"nodes", "operator"}) change->link_tree(unpacked.get_path() / name, name);
    change->prepare();
  } catch (const std::exception&) {
    change.reset();
    remove_all(unpacked.get_path());
    throw;
  }
  change->commit();
  remove_all(unpacked.get_path());
  return file_count;
}

void complete_restore(const PlantDirectory& directory) {
  const fs::path& root = directory.get_path();
  if (std::error_code error; !exists(root / kUnpackedName, error) || directory.is_running()) return;
  const FileDescriptor lock = lock_output_directory(root);
  complete_directory_change(root);
  if (!directory.has_state()) {
    throw InputError("`peerex restore` did not finish in {}; repeat it, or delete {} to start a new plant there",
                     root.string(), (root / kUnpackedName).string());
  }
  remove_all(root / kUnpackedName);
}

}  // namespace peerex
