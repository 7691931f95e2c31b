#pragma once

#include <array>
#include <filesystem>

namespace peerex {

/// The secret that all hosts of a plant share.
using PlantKey = std::array<unsigned char, 32>;

[[nodiscard]] PlantKey generate_key();

/// Writes a new random key that only the owner can read. Throws InputError if `path` exists or cannot be written.
void generate_key_file(const std::filesystem::path& path);

/// Throws InputError if the file holds no key, or if every user can access it.
[[nodiscard]] PlantKey load_key_file(const std::filesystem::path& path);

}  // namespace peerex
