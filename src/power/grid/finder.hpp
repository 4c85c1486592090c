#pragma once

#include "grid/captions.hpp"
#include "grid/equipment/directory.hpp"

namespace meridian::grid {

// What a user's word stands for. Each call gives all that match, by the numbers that records have, and with
// words that tell each from the others. The model must outlive this.
class Finder {
 public:
  struct Match {
    std::int32_t number = 0;  // A bus's number, a station's id, or a branch's index.
    std::string caption;
    auto operator<=>(const Match&) const = default;
  };

  explicit Finder(const Model& model);

  // By a number, or as Directory::find_nodes has it.
  [[nodiscard]] std::vector<Match> buses(std::string_view word) const;
  [[nodiscard]] std::vector<Match> stations(std::string_view word) const;  // By id or name.
  [[nodiscard]] std::vector<Match> branches(std::string_view word) const;  // By key, mRID or name.

  [[nodiscard]] const Captions& captions() const { return captions_; }

 private:
  const Model& model_;
  Topology topology_;
  Captions captions_;
  Directory directory_;
  std::unordered_multimap<std::string, StationIndex> stations_;
};

// A word of digits is never a name. Others that could be read as numbers, such as 2E1, may well be.
std::optional<std::int32_t> as_number(std::string_view word);

// Throws Error unless the matches have one number. `noun` is "bus", "station" or "branch".
std::int32_t only_match(std::vector<Finder::Match> matches, std::string_view noun, std::string_view word);

}  // namespace meridian::grid
