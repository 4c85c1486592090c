#pragma once

// Where a timestamp's time goes, from the marks of base/trace.hpp. It follows the replica whose value won.

#include "age/report.hpp"
#include "base/trace.hpp"

namespace meridian::bench {

// With room for the site's start.
std::size_t marks_to_expect(Duration span, int subscribers);

// `marks` are those of the run's slots, in order of time.
void print_phases(const Run& run, std::span<const trace::Mark> marks);
void write_marks(const Run& run, std::span<const trace::Mark> marks, const std::filesystem::path& file);

}  // namespace meridian::bench
