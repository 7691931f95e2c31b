#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <string>

// Turns users' files and options into TOML documents. Invalid input throws InputError.

namespace peerex {

inline constexpr std::size_t kMaxInputBytes = std::size_t{32} << 20;
/// A replay.toml has a table for each expanded event.
inline constexpr std::size_t kMaxScenarioBytes = std::size_t{128} << 20;

/// Reads a file or a pipe of at most `max_bytes`.
[[nodiscard]] std::string read_input_file(const std::filesystem::path& path, std::size_t max_bytes = kMaxInputBytes);

/// Rejects UTF-16 and binary files.
void check_text_encoding(std::string_view text, const std::string& source_name);

/// Checks the encoding, and returns `text` with LF line ends and with spaces for other invisible characters.
[[nodiscard]] std::string normalise_text(std::string text, const std::string& source_name);

[[nodiscard]] toml::table parse_document(std::string_view text, const std::string& source_name);

/// Parses "section.key=value". A value that is not valid TOML is a string, because shells remove quotes.
[[nodiscard]] toml::table parse_override(const std::string& assignment);

[[nodiscard]] bool is_override(const toml::source_region& source);

/// Returns "FILE:LINE", or "--set ASSIGNMENT" for an override.
[[nodiscard]] std::string format_location(const toml::source_region& source);

/// Returns the directory of the file that `source` is in; empty for an override or text without a file.
[[nodiscard]] std::filesystem::path get_source_directory(const toml::source_region& source);

/// Shortens input for an error message and replaces its control characters.
[[nodiscard]] std::string abbreviate_text(std::string_view text);

}  // namespace peerex
