#include "gateway/name_book.hpp"

#include <bit>

#include "gateway/delivery.hpp"

namespace meridian::gateway {
namespace {

constexpr std::size_t word_bits = 64;
constexpr std::size_t messages_kept = 4;

}  // namespace

void NameSet::insert(std::size_t number) {
  if (number / word_bits >= words_.size()) words_.resize(number / word_bits + 1);
  words_[number / word_bits] |= std::uint64_t{1} << number % word_bits;
}

NameSet NameSet::absorb(const NameSet& other) {
  NameSet added;
  if (words_.size() < other.words_.size()) words_.resize(other.words_.size());
  for (std::size_t word = 0; word < other.words_.size(); ++word) {
    const std::uint64_t lacked = other.words_[word] & ~words_[word];
    if (lacked == 0) continue;
    words_[word] |= lacked;
    added.words_.resize(word);
    added.words_.push_back(lacked);
  }
  return added;
}

std::vector<std::size_t> NameSet::numbers() const {
  std::vector<std::size_t> numbers;
  for (std::size_t word = 0; word < words_.size(); ++word) {
    for (std::uint64_t bits = words_[word]; bits != 0; bits &= bits - 1)
      numbers.push_back(word * word_bits + std::countr_zero(bits));
  }
  return numbers;
}

NameSet NameBook::note(std::span<const estimation::Finding> findings, const grid::Model& model,
                       const site::Site& site) {
  NameSet names;
  const std::vector<std::uint32_t*> numbers = numbers_.of(findings);
  for (std::size_t i = 0; i < findings.size(); ++i) {
    if (*numbers[i] == 0) {
      wire::NamedFinding named = name_finding(findings[i], model, site);
      Writer{entries_}(
          wire::Names::Entry{named.subject, findings[i].index, named.station, std::move(named.name)});
      *numbers[i] = starts_.size();
      starts_.push_back(entries_.size());
    }
    names.insert(*numbers[i] - 1);
  }
  return names;
}

SharedBytes NameBook::message_for(const NameSet& names, const Digest& model) {
  const auto found = std::ranges::find(recent_, names, &decltype(recent_)::value_type::first);
  if (found != recent_.end()) return found->second;
  const std::vector<std::size_t> numbers = names.numbers();
  Bytes bytes;
  Writer writer(bytes);
  writer(wire::Names::kind, model, static_cast<std::uint32_t>(numbers.size()));
  for (const std::size_t number : numbers)
    writer.raw(ByteView(entries_).subspan(starts_[number], starts_[number + 1] - starts_[number]));
  if (recent_.size() == messages_kept) recent_.pop_front();
  return recent_.emplace_back(names, std::make_shared<const Bytes>(std::move(bytes))).second;
}

}  // namespace meridian::gateway
