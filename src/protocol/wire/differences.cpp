#include "wire/differences.hpp"

#include <numeric>

#include "base/best_instructions.hpp"
#include "wire/golomb.hpp"

namespace meridian::wire {
namespace {

enum class Coding : std::uint8_t { same, whole, changes, changes_and_lead };

struct ListCoder {
  // An order and then the numbers. The orders stand before all codes.
  void put(std::span<const std::uint32_t> numbers, Writer& head) {
    const int order = std::clamp(usual_order(numbers), 0, golomb_order_max);
    head(static_cast<std::uint8_t>(order));
    writer.put(numbers, [order](std::size_t) { return order; });
  }
  void get(std::span<std::uint32_t> numbers, Reader& head) {
    const int order = std::min<int>(head.read<std::uint8_t>(), golomb_order_max);
    reader.get(numbers, [order](std::size_t) { return order; });
  }

  void put_count(std::size_t count) { writer.put_one(count, 0); }
  std::size_t get_count() {
    std::array<std::uint32_t, 1> count{};
    reader.get(count, [](std::size_t) { return 0; });
    return count[0];
  }

  // Numbers that never fall: their count, and then each one's gap from the one before. It spoils them.
  void put_rising(std::span<std::uint32_t> numbers, Writer& head) {
    put_count(numbers.size());
    if (numbers.empty()) return;
    std::adjacent_difference(numbers.begin(), numbers.end(), numbers.begin());
    put(numbers, head);
  }
  void get_rising(std::vector<std::uint32_t>& numbers, Reader& head) {
    const std::size_t count = get_count();
    if (count > reader.numbers_left()) throw Malformed("a list of changes is cut short");
    numbers.resize(count);
    if (count > 0) get(numbers, head);
    std::partial_sum(numbers.begin(), numbers.end(), numbers.begin());
  }

  GolombWriter writer;
  GolombReader reader;
  std::vector<std::uint32_t> places, changes;
};

ListCoder& list_coder_of_thread() {
  thread_local ListCoder coder;
  return coder;
}

struct Columns {
  std::size_t rows = 0;
  const std::uint8_t* scales = nullptr;  // How many bits more than others a row's change may need.
};

Columns columns_of(const SectionForm& form) {
  if (const auto* chunk = std::get_if<const ChunkLayout*>(&form))
    return {(*chunk)->rows.size(), (*chunk)->scales.data()};
  const TapLayout& taps = *std::get<const TapLayout*>(form);
  return {taps.rows.size(), taps.step_bits.data()};
}

// A column's changes are listed with their places if they are few, and otherwise row by row.
enum class Spread : std::uint8_t { listed, by_row, by_scaled_row };

auto order_by_scale(int order, const std::uint8_t* scales) {
  return [order, scales](std::size_t row) { return std::clamp(order + scales[row], 0, golomb_order_max); };
}

int bits_in_sample(std::span<const std::uint32_t> numbers, const auto& order_of) {
  int bits = 0;
  for (std::size_t i = 0; i < numbers.size(); i += 4)
    bits += 2 * std::bit_width(numbers[i] + (std::uint64_t{1} << order_of(i))) - order_of(i);
  return bits;
}

void put_column(const Columns& columns, const std::uint32_t* base, const std::uint32_t* values,
                ListCoder& coder, Writer& head) {
  coder.changes.resize(columns.rows);
  std::uint32_t* changes = coder.changes.data();
  std::uint32_t changed = 0;
  for (std::size_t row = 0, rows = columns.rows; row < rows; ++row) {
    changes[row] = fold_sign(values[row] - base[row]);
    changed += changes[row] != 0 ? 1 : 0;
  }
  if (changed > columns.rows / 4) {
    const int plain = std::clamp(usual_order(coder.changes), 0, golomb_order_max);
    const int scaled = usual_order(coder.changes, columns.scales);
    if (bits_in_sample(coder.changes, [plain](std::size_t) { return plain; }) <=
        bits_in_sample(coder.changes, order_by_scale(scaled, columns.scales))) {
      head(Spread::by_row);
      return coder.put(coder.changes, head);
    }
    head(Spread::by_scaled_row, static_cast<std::int8_t>(scaled));
    return coder.writer.put(coder.changes, order_by_scale(scaled, columns.scales));
  }
  coder.places.resize(changed + 1);
  std::uint32_t* places = coder.places.data();
  for (std::uint32_t row = 0, next = 0; next < changed; ++row) {
    const std::uint32_t change = changes[row];
    places[next] = row - next;  // Then neighbours have a gap of 0.
    changes[next] = change - 1;
    next += change != 0 ? 1 : 0;
  }
  head(Spread::listed);
  coder.put_rising({places, changed}, head);
  if (changed > 0) coder.put({changes, changed}, head);
}

void apply_column(const Columns& columns, std::uint32_t* values, ListCoder& coder, Reader& head) {
  const auto spread = head.read<Spread>();
  if (spread == Spread::listed) {
    coder.get_rising(coder.places, head);
    coder.changes.resize(coder.places.size());
    if (!coder.changes.empty()) coder.get(coder.changes, head);
    for (std::size_t i = 0; i < coder.places.size(); ++i) {
      if (coder.places[i] + i >= columns.rows) throw Malformed("a change lies outside its section");
      values[coder.places[i] + i] += unfold_sign(coder.changes[i] + 1);
    }
    return;
  }
  coder.changes.resize(columns.rows);
  spread == Spread::by_row
      ? coder.get(coder.changes, head)
      : coder.reader.get(coder.changes, order_by_scale(head.read<std::int8_t>(), columns.scales));
  const std::uint32_t* changes = coder.changes.data();
  for (std::size_t row = 0, rows = columns.rows; row < rows; ++row) values[row] += unfold_sign(changes[row]);
}

// The indices of the findings that are of this group's subject, verdict and reason.
std::span<const std::uint32_t> indices_like(const FindingGroup& wanted, std::span<const FindingGroup> groups,
                                            std::span<const std::uint32_t> indices) {
  for (const FindingGroup& group : groups) {
    if (group.subject == wanted.subject && group.verdict == wanted.verdict && group.reason == wanted.reason)
      return indices.first(group.count);
    indices = indices.subspan(group.count);
  }
  return {};
}

// For each group, the places of the base's findings that have gone, and the indices of those that have come.
void put_findings(const SectionNumbers& base, const SectionNumbers& section, ListCoder& coder, Writer& head) {
  const auto former_groups = decode<std::vector<FindingGroup>>(base.lead);
  auto next = section.values.begin();
  for (const FindingGroup& group : decode<std::vector<FindingGroup>>(section.lead)) {
    const auto former = indices_like(group, former_groups, base.values);
    const auto end = next + group.count;
    coder.places.clear();
    coder.changes.clear();
    for (std::uint32_t place = 0; place < former.size(); ++place) {
      while (next != end && *next < former[place]) coder.changes.push_back(*next++);
      next != end && *next == former[place] ? void(++next) : coder.places.push_back(place);
    }
    coder.changes.insert(coder.changes.end(), std::exchange(next, end), end);
    coder.put_rising(coder.places, head);
    coder.put_rising(coder.changes, head);
  }
}

void apply_findings(SectionNumbers& numbers, ByteView lead, ListCoder& coder, Reader& head) {
  const auto former_groups = decode<std::vector<FindingGroup>>(numbers.lead);
  std::vector<std::uint32_t> indices;
  indices.reserve(numbers.values.size() + coder.reader.numbers_left());
  const std::size_t indices_max = indices.capacity();
  for (const FindingGroup& group : decode<std::vector<FindingGroup>>(lead)) {
    const auto former = indices_like(group, former_groups, numbers.values);
    coder.get_rising(coder.places, head);
    coder.get_rising(coder.changes, head);
    auto gone = coder.places.begin();
    auto come = coder.changes.begin();
    for (std::uint32_t place = 0; place < former.size(); ++place) {
      while (come != coder.changes.end() && *come < former[place]) indices.push_back(*come++);
      gone != coder.places.end() && *gone == place ? void(++gone) : indices.push_back(former[place]);
    }
    indices.insert(indices.end(), come, coder.changes.end());
    if (indices.size() > indices_max) throw Malformed("a group of findings is listed twice");
  }
  numbers.values = std::move(indices);
}

Bytes code_changes(const SectionForm& form, const SectionNumbers& base, const SectionNumbers& section) {
  ListCoder& coder = list_coder_of_thread();
  coder.writer.reset(base.values.size() + section.values.size() + section.lead.size() + chunk_columns);
  Bytes orders;
  Writer head(orders);
  with_best_instructions([&] {
    if (std::holds_alternative<ListOfFindings>(form)) return put_findings(base, section, coder, head);
    const Columns columns = columns_of(form);
    for (std::size_t at = 0; at < section.values.size(); at += columns.rows)
      put_column(columns, &base.values[at], &section.values[at], coder, head);
  });
  Bytes codes;
  coder.writer.append_to(codes);
  Bytes out;
  Writer writer(out);
  section.lead == base.lead ? writer(Coding::changes) : writer(Coding::changes_and_lead, section.lead);
  writer(orders, codes);
  return out;
}

void apply_changes(const SectionForm& form, Coding coding, Reader& in, SectionNumbers& numbers) {
  const ByteView lead = coding == Coding::changes ? numbers.lead : in.read<ByteView>();
  Reader head(in.read<ByteView>());
  Reader codes(in.read<ByteView>());
  ListCoder& coder = list_coder_of_thread();
  with_best_instructions([&] {
    coder.reader.reset(codes);
    if (std::holds_alternative<ListOfFindings>(form)) return apply_findings(numbers, lead, coder, head);
    const Columns columns = columns_of(form);
    for (std::size_t at = 0; at < numbers.values.size(); at += columns.rows)
      apply_column(columns, &numbers.values[at], coder, head);
  });
  if (coding != Coding::changes) numbers.lead.assign(lead.begin(), lead.end());
}

}  // namespace

SectionNumbers& numbers_of(const SectionForm& form, SectionView& section) {
  if (section.numbers) return *section.numbers;
  if (const auto* chunk = std::get_if<const ChunkLayout*>(&form))
    return section.numbers.emplace(unpack_chunk(**chunk, section.bytes));
  if (const auto* taps = std::get_if<const TapLayout*>(&form))
    return section.numbers.emplace(unpack_taps(**taps, section.bytes));
  return section.numbers.emplace(unpack_findings(section.bytes));
}

Bytes code_against(const SectionForm& form, SectionView& base, SectionView& section) {
  Bytes out;
  Writer writer(out);
  if (std::ranges::equal(base.bytes, section.bytes)) {
    writer(Coding::same);
    return out;
  }
  if (!std::holds_alternative<PlainBytes>(form) && !base.bytes.empty()) {
    Bytes changes = code_changes(form, numbers_of(form, base), numbers_of(form, section));
    if (changes.size() <= section.bytes.size()) return changes;
  }
  writer(Coding::whole);
  writer.raw(section.bytes);
  return out;
}

std::optional<SectionNumbers> rebuild_section(const SectionForm& form, SectionView& base, Reader& in,
                                              std::size_t size, Bytes& out) {
  const std::size_t start = out.size();
  const auto coding = in.read<Coding>();
  std::optional<SectionNumbers> numbers;
  if (coding <= Coding::whole) {
    Writer{out}.raw(coding == Coding::same ? base.bytes : in.raw(size));
  } else if (coding > Coding::changes_and_lead || std::holds_alternative<PlainBytes>(form)) {
    throw Malformed("a section is coded in an unknown way");
  } else {
    numbers_of(form, base);
    numbers.swap(base.numbers);
    apply_changes(form, coding, in, *numbers);
    if (const auto* chunk = std::get_if<const ChunkLayout*>(&form)) {
      pack_chunk(**chunk, *numbers, out);
    } else if (const auto* taps = std::get_if<const TapLayout*>(&form)) {
      pack_taps(**taps, *numbers, out);
    } else {
      pack_findings(*numbers, out);
    }
  }
  if (out.size() - start != size) throw Malformed("a section has come back with another size");
  return numbers;
}

}  // namespace meridian::wire
