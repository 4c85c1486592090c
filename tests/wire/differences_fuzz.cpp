// A section's code and its base, bent. Whatever comes back decodes alike from its bytes and from its numbers.

#include "grid/generator.hpp"
#include "support/fuzzing.hpp"
#include "wire/differences.hpp"
#include "wire/estimate_record.hpp"
#include "wire/made_up_state.hpp"

using namespace meridian;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const grid::ModelPtr model = grid::seal({grid::generate_network(200, 3)});
  static const auto layout = wire::layout_of(*model, 1);
  static const wire::CellTaps taps(*model, 1);
  static const std::vector<Bytes> records = [] {
    std::vector<Bytes> made;
    Team team(1);
    estimation::State state = meridian::testing::made_up_state(*model, 0);
    for (const unsigned percent : {0, 0, 3, 20, 100}) {
      state = meridian::testing::drifted(*model, std::move(state), percent, made.size() + 1);
      made.push_back(
          wire::EstimateEncoder(model).encode({}, state, team, [] { return wire::Frequencies{}; }));
    }
    return made;
  }();
  FuzzedDataProvider input(data, size);
  const std::array<std::pair<std::size_t, wire::SectionForm>, 3> choices{
      {{0, wire::ListOfFindings{}},
       {1, &layout->front()},
       {wire::CompactRecord(records[0]).tap_section(0), &taps.sections.at(0)}}};
  const auto& choice = choices[input.ConsumeIntegral<std::uint8_t>() % choices.size()];
  const wire::SectionForm& form = choice.second;
  const auto any_section = [&] {
    return wire::CompactRecord(records[input.ConsumeIntegral<std::uint8_t>() % records.size()])
        .split()[choice.first];
  };
  wire::SectionView base{any_section()}, section{any_section()};  // NOLINT(*-isolate-declaration)
  const Bytes code = meridian::testing::bend(wire::code_against(form, base, section), input);
  const Bytes bent = meridian::testing::bend(Bytes(base.bytes.begin(), base.bytes.end()), input);
  meridian::testing::may_refuse([&] {
    wire::SectionView other{bent};
    wire::code_against(form, other, section);
    wire::code_against(form, section, other);
  });
  meridian::testing::may_refuse([&] {
    wire::SectionView held{bent};
    Reader in(code);
    Bytes made;
    const auto numbers = wire::rebuild_section(form, held, in, section.bytes.size(), made);
    if (!numbers || choice.first != 1) return;
    std::array<wire::BusColumns, 2> columns;
    for (wire::BusColumns& one : columns) one.resize(model->network.buses.size());
    wire::decode_chunk(layout->front(), estimation::Revision::current, made, columns[0]);
    wire::decode_numbers(layout->front(), estimation::Revision::current, *numbers, columns[1]);
    MERIDIAN_CHECK(encode(columns[0]) == encode(columns[1]));
  });
  return 0;
}
