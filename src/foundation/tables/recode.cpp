#include "tables/recode.hpp"

#include <iconv.h>

#include <array>
#include <bit>
#include <cerrno>
#include <cstdint>

namespace meridian::tables {

std::optional<std::string> recode(std::string_view text, const char* from, const char* to) {
  auto* const converter = iconv_open(to, from);
  if (std::bit_cast<std::intptr_t>(converter) == -1) return std::nullopt;
  std::string recoded;
  char* next = const_cast<char*>(text.data());  // NOLINT(*-const-cast): iconv only reads it.
  std::size_t unread = text.size();
  for (bool is_sound = true; is_sound && unread > 0;) {
    std::array<char, 4096> piece{};
    char* end = piece.data();
    std::size_t room = piece.size();
    is_sound = iconv(converter, &next, &unread, &end, &room) != SIZE_MAX || errno == E2BIG;
    recoded.append(piece.data(), end);
  }
  iconv_close(converter);
  return unread == 0 ? std::optional(std::move(recoded)) : std::nullopt;
}

}  // namespace meridian::tables
