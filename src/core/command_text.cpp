#include "core/command_text.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>

namespace peerex {

std::string quote_shell_word(const std::string& word) {
  const auto is_plain = [](unsigned char character) {
    return std::isalnum(character) != 0 ||
           std::string_view("_-+=./:,").find(static_cast<char>(character)) != std::string_view::npos;
  };
  return std::ranges::all_of(word, is_plain) ? word : "'" + boost::replace_all_copy(word, "'", R"('\'')") + "'";
}

std::string format_plant_command(std::string_view arguments, const std::filesystem::path& directory) {
  if (directory == kDefaultPlantDirectory) return fmt::format("`peerex {}`", arguments);
  return fmt::format("`peerex {} --directory {}`", arguments, quote_shell_word(directory.string()));
}

}  // namespace peerex
