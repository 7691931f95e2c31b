#include "cluster/link/plant_key.h"

#include <fcntl.h>
#include <sodium.h>
#include <unistd.h>

#include "config/text_input.h"
#include "core/error.h"
#include "core/file.h"

namespace peerex {
namespace {

constexpr std::string_view kPrefix = "peerex-key-1:";

}  // namespace

PlantKey generate_key() {
  check_system_call(sodium_init(), "sodium_init");
  PlantKey key{};
  randombytes_buf(key.data(), key.size());
  return key;
}

void generate_key_file(const std::filesystem::path& path) {
  const PlantKey key = generate_key();
  std::array<char, 2 * sizeof key + 1> digits{};
  const std::string text =
      fmt::format("{}{}\n", kPrefix, sodium_bin2hex(digits.data(), digits.size(), key.data(), key.size()));
  try {
    const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT | O_EXCL, 0600);
    write_all(file, std::as_bytes(std::span(text)));
    check_system_call(fdatasync(file.get()), "fdatasync");
    sync_directory(absolute(path).parent_path());
  } catch (const std::system_error& error) {
    throw InputError("{}", error.what());
  }
}

PlantKey load_key_file(const std::filesystem::path& path) {
  using std::filesystem::perms;
  const std::string text = read_input_file(path);
  const std::size_t prefix_offset = text.find(kPrefix);
  const std::string digits = prefix_offset == std::string::npos ? "" : text.substr(prefix_offset + kPrefix.size());
  PlantKey key{};
  std::size_t size = 0;
  if (sodium_hex2bin(key.data(), key.size(), digits.data(), digits.size(), " \t\r\n", &size, nullptr) != 0 ||
      size != key.size()) {
    throw InputError("{}: expected \"{}\" and 64 hexadecimal digits; `peerex keygen` writes such a file", path.string(),
                     kPrefix);
  }
  if ((status(path).permissions() & perms::others_all) != perms::none) {
    throw InputError("{}: every user can access the key; restrict it with chmod 600", path.string());
  }
  return key;
}

}  // namespace peerex
