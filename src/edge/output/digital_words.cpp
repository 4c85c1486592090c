#include "output/digital_words.hpp"

#include <map>

namespace meridian::output {

void DigitalWords::adopt(const std::vector<c37118::DigitalWord>& present) {
  std::map<int, Word> gathered;
  for (Word& word : std::exchange(words_, {})) {
    word.is_present = false;
    if (const auto number = frames::number_of_gathered(word.description)) gathered[*number] = word;
  }
  bool are_gathered = true;
  for (int last = 0; const c37118::DigitalWord& word : present) {
    const int number = frames::number_of_gathered(word).value_or(0);
    are_gathered &= std::exchange(last, number) < number;
    gathered[number] = words_.emplace_back(Word{word});
  }
  if (are_gathered) {
    words_.clear();
    for (auto& [number, word] : gathered) words_.push_back(std::move(word));
  }
  find_places();
}

bool DigitalWords::forget_before(Slot slot) {
  if (std::erase_if(words_, [&](const Word& word) { return !word.is_present && word.seen < slot; }) == 0)
    return false;
  find_places();
  return true;
}

void DigitalWords::find_places() {
  places_.clear();
  for (std::size_t place = 0; place < words_.size(); ++place) {
    if (words_[place].is_present) places_.push_back(place);
  }
}

std::vector<c37118::DigitalWord> DigitalWords::all() const {
  std::vector<c37118::DigitalWord> descriptions;
  std::ranges::transform(words_, std::back_inserter(descriptions), &Word::description);
  return descriptions;
}

std::vector<std::uint16_t> DigitalWords::fill(Slot slot, std::span<const std::uint16_t> values) {
  for (std::size_t index = 0; index < values.size(); ++index) {
    words_[places_[index]].value = values[index];
    words_[places_[index]].seen = slot;
  }
  std::vector<std::uint16_t> filled;
  std::ranges::transform(words_, std::back_inserter(filled), &Word::value);
  return filled;
}

}  // namespace meridian::output
