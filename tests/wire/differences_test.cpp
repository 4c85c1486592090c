#include "wire/differences.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "grid/generator.hpp"
#include "wire/estimate_record.hpp"
#include "wire/golomb.hpp"
#include "wire/made_up_state.hpp"

namespace meridian::wire {
namespace {

TEST(Golomb, NumbersOfAnyLengthAndOrderComeBack) {
  for (unsigned seed = 1; seed <= 300; ++seed) {
    std::mt19937 random(seed);
    std::vector<std::uint32_t> numbers(random() % 700);
    std::vector<int> orders;
    for (std::uint32_t& number : numbers) {
      orders.push_back(static_cast<int>(random() % (1 + seed % (golomb_order_max + 1))));
      number = (random() % 4 == 0 ? UINT32_MAX : random()) >> (seed % 4 + random() % (32 - seed % 4));
    }
    const auto order_of = [&](std::size_t i) { return orders[i]; };
    GolombWriter in_blocks, singly;  // NOLINT(*-isolate-declaration)
    in_blocks.reset(numbers.size());
    singly.reset(numbers.size());
    in_blocks.put(numbers, order_of);
    for (std::size_t i = 0; i < numbers.size(); ++i) singly.put_one(numbers[i], orders[i]);
    Bytes bytes, expected;  // NOLINT(*-isolate-declaration)
    in_blocks.append_to(bytes);
    singly.append_to(expected);
    ASSERT_EQ(bytes, expected) << seed;
    Reader in(bytes);
    GolombReader reader;
    reader.reset(in);
    std::vector<std::uint32_t> read(numbers.size());
    reader.get(read, order_of);
    ASSERT_EQ(read, numbers) << seed;
  }
}

// Each state is coded against the one before, from which it differs by anything from nothing to everything.
TEST(Differences, GiveBackEverySectionsExactBytesAlongAChain) {
  const grid::ModelPtr model = grid::seal({grid::generate_network(1500, 3)});
  const EstimateEncoder encoder(model);
  const auto layout = layout_of(*model, 1);
  const CellTaps taps(*model, 1);
  std::vector<SectionForm> forms{ListOfFindings{}};
  for (const ChunkLayout& chunk : *layout) forms.emplace_back(&chunk);
  forms.insert(forms.end(), CompactRecord::empty_sections + 1, PlainBytes{});
  for (const TapLayout& section : taps.sections) forms.emplace_back(&section);
  ASSERT_FALSE(taps.sections.empty());

  std::deque<Bytes> kept;
  std::vector<SectionView> sent(forms.size()), held(forms.size());  // NOLINT(*-isolate-declaration)
  estimation::State state = testing::made_up_state(*model, 0);
  Team team(1);
  for (unsigned seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const unsigned percent = std::array{0U, 1U, 10U, 40U, 100U}[seed % 5];
    state = testing::drifted(*model, std::move(state), percent, seed);
    const Bytes& record = kept.emplace_back(encoder.encode({}, state, team, [] { return Frequencies{}; }));
    const std::vector<ByteView> bodies = CompactRecord(record).split();
    ASSERT_EQ(bodies.size(), forms.size());
    std::size_t coded_bytes = 0;
    for (std::size_t i = 0; i < forms.size(); ++i) {
      SectionView section{bodies[i]};
      const Bytes code = code_against(forms[i], sent[i], section);
      ASSERT_LE(code.size(), bodies[i].size() + 1);
      coded_bytes += code.size();
      sent[i] = std::move(section);
      if (random() % 4 == 0) held[i].numbers.reset();
      Reader in(code);
      Bytes& made = kept.emplace_back();
      std::optional<SectionNumbers> numbers = rebuild_section(forms[i], held[i], in, bodies[i].size(), made);
      ASSERT_TRUE(in.done());
      ASSERT_TRUE(std::ranges::equal(made, bodies[i]));
      held[i] = {made, std::move(numbers)};
    }
    ASSERT_TRUE(seed == 1 || percent > 1 || coded_bytes < record.size() / 2) << coded_bytes;
  }
}

}  // namespace
}  // namespace meridian::wire
