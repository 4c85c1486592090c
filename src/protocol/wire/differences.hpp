#pragma once

// A section of an estimate, coded against the same section of another estimate of that cell and model. It
// loses nothing: the section's exact bytes come back. docs/reference/binary-feed.md is the reference.

#include <variant>

#include "wire/chunk_code.hpp"
#include "wire/tap_code.hpp"

namespace meridian::wire {

struct PlainBytes {};
struct ListOfFindings {};
using SectionForm = std::variant<PlainBytes, ListOfFindings, const ChunkLayout*, const TapLayout*>;

struct SectionView {
  ByteView bytes;
  std::optional<SectionNumbers> numbers;  // Whoever needs them first unpacks them.
};

SectionNumbers& numbers_of(const SectionForm& form, SectionView& section);  // Not of plain bytes.

// It takes at most a byte more than the section. Throws Malformed if either doesn't fit the form.
Bytes code_against(const SectionForm& form, SectionView& base, SectionView& section);

// Reads one such code, and appends the `size` bytes of its section to `out`. If it works out the section's
// numbers, it returns them, and takes the base's to make them. Throws Malformed.
std::optional<SectionNumbers> rebuild_section(const SectionForm& form, SectionView& base, Reader& in,
                                              std::size_t size, Bytes& out);

}  // namespace meridian::wire
