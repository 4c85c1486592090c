#pragma once

#include <deque>

#include "client/subject_table.hpp"
#include "site/site.hpp"
#include "wire/compact_feed.hpp"

namespace meridian::gateway {

// Some of a NameBook's names, a bit for each.
class NameSet {
 public:
  void insert(std::size_t number);
  // Adds those of `other`, and returns the ones that were new.
  NameSet absorb(const NameSet& other);
  [[nodiscard]] std::vector<std::size_t> numbers() const;
  [[nodiscard]] bool empty() const { return words_.empty(); }
  bool operator==(const NameSet&) const = default;

 private:
  std::vector<std::uint64_t> words_;  // The last is never 0.
};

// The names of all that one cell's findings have spoken of under one model, each encoded once. A start or an
// outage names every station and channel, so a link is sent only those that a piece needs and it lacks.
class NameBook {
 public:
  // Throws Malformed for a finding that isn't in the model.
  NameSet note(std::span<const estimation::Finding> findings, const grid::Model& model,
               const site::Site& site);
  // A wire::Names. Links that lack the same share it.
  SharedBytes message_for(const NameSet& names, const Digest& model);

 private:
  client::SubjectTable<std::uint32_t> numbers_;  // From 1, in the order of first mention.
  Bytes entries_;
  std::vector<std::size_t> starts_{0};  // Of each entry, and the end of the last.
  std::deque<std::pair<NameSet, SharedBytes>> recent_;
};

}  // namespace meridian::gateway
