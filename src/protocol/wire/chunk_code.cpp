#include "wire/chunk_code.hpp"

#include <map>
#include <numbers>
#include <numeric>
#include <utility>

#include "base/best_instructions.hpp"
#include "base/prefetch.hpp"
#include "wire/golomb.hpp"

namespace meridian::wire {
namespace {

using estimation::BusStatus;

// Each is a whole number that wraps at 2^32, coded as its difference from the parent's. A bus that lacks one
// passes its parent's on.
enum Column : std::uint8_t { magnitude, angle, sigma, bound, loose_bound, column_count };

// An angle is in 2^-32 turns, so this many of them are just under a unit's arc.
constexpr std::uint32_t turns_per_unit = 10;
constexpr double magnitude_max_pu = 30;
// A sigma or bound is a float without this many of its lowest bits: 8 or 4 values to an octave.
constexpr std::array<int, column_count> dropped_bits{0, 0, 20, 20, 21};
// What predicts a bus that has no parent: 1 pu, 0 degrees, and 2^-10, 2^-7 and 2^-5 pu.
constexpr std::array<std::uint32_t, column_count> origin{1 << 26, 0, 117 << 3, 120 << 3, 122 << 2};

// A bus's kind is its status and these.
constexpr std::uint8_t status_bits = 7, dead_bit = 8, bound_bit = 16, loose_bound_bit = 32, kind_count = 64;

constexpr bool has(Column column, std::uint8_t kind) {
  if (column == bound || column == loose_bound)
    return (kind & (column == bound ? bound_bit : loose_bound_bit)) != 0;
  return (kind & status_bits) != static_cast<std::uint8_t>(BusStatus::unobservable);
}

// To the nearest, modulo 2^32. Adding the constant leaves it in the mantissa's lowest bits.
std::uint32_t round_wrapping(double value) { return std::bit_cast<std::uint64_t>(value + 0x1.8p52); }

// By value: the library's return references, which keeps loops from being vectorised.
constexpr double least(double one, double other) { return one < other ? one : other; }
constexpr double most(double one, double other) { return one > other ? one : other; }

// Within 1e-9 rad. The library's takes as long as all the rest of the encoding.
double angle_in_turns(double x, double y) {
  constexpr double tan_sixteenth_turn = std::numbers::sqrt2 - 1;
  const double small = least(std::abs(x), std::abs(y));
  const double large = most(most(std::abs(x), std::abs(y)), std::numeric_limits<double>::min());
  const double turned =
      0.5 + std::copysign(0.5, small - tan_sixteenth_turn * large);  // 1: back by an eighth.
  const double t = (small - turned * large) / (large + turned * small);
  const double t2 = t * t;
  const double t4 = t2 * t2;
  // The arc tangent's series, with odd and even terms apart so that they are summed side by side.
  const double added = 1 + t4 * (1. / 5 + t4 * (1. / 9 + t4 * (1. / 13 + t4 * (1. / 17))));
  const double taken = 1. / 3 + t4 * (1. / 7 + t4 * (1. / 11 + t4 * (1. / 15 + t4 * (1. / 19))));
  const double in_octant = t * (added - t2 * taken) * (std::numbers::inv_pi / 2) + turned / 8;
  const double in_quadrant = 0.125 + std::copysign(0.125 - in_octant, std::abs(y) - std::abs(x));
  return std::copysign(0.25 - std::copysign(0.25 - in_quadrant, x), y);
}

std::uint32_t code_upward(double value, Column column) {
  // One more than a ceiling needs, for what the float's own rounding took.
  return (std::bit_cast<std::uint32_t>(static_cast<float>(least(value, 0x1p100))) >> dropped_bits[column]) +
         1;
}

template <class T>
using PerBus = std::array<T, ChunkLayout::buses_max + 1>;

// Its size keeps it off the stack.
struct Scratch {
  PerBus<std::uint8_t> kinds, ranks, scales;
  std::array<PerBus<std::uint32_t>, column_count> values;  // The origin, and then each bus's.
  std::array<PerBus<std::uint32_t>, column_count> numbers;
  PerBus<double> real, imaginary, sigmas, bounds, loose_bounds;
  std::array<PerBus<float>, 4> floats;  // Magnitudes, angles, and the rests of both.
  GolombWriter writer;
  GolombReader reader;
};

Scratch& scratch_of_thread() {
  thread_local const auto scratch = std::make_unique<Scratch>();
  return *scratch;
}

void gather(const ChunkLayout& layout, std::span<const estimation::BusState> buses, Scratch& work) {
  const std::int32_t* rows = layout.rows.data();
  for (const std::int32_t row : layout.rows) prefetch_object(buses[row]);
  bool finite = true;
  for (std::size_t i = 0, size = layout.rows.size(); i < size; ++i) {
    const estimation::BusState& bus = buses[rows[i]];
    const bool present = bus.status != BusStatus::unobservable;
    const int claims = int{bus.bound_pu >= 0} * bound_bit | int{bus.loose_bound_pu >= 0} * loose_bound_bit;
    work.kinds[i] = static_cast<int>(bus.status) | int{bus.dead} * dead_bit | (present ? claims : 0);
    work.real[i] = bus.voltage_pu.real();
    work.imaginary[i] = bus.voltage_pu.imag();
    work.sigmas[i] = bus.sigma_pu;
    work.bounds[i] = bus.bound_pu;
    work.loose_bounds[i] = bus.loose_bound_pu;
    finite &= !present || std::isfinite(std::norm(bus.voltage_pu));
  }
  MERIDIAN_CHECK(finite);
}

// It has no branch, so that it is vectorised. What it makes of values that a bus lacks is never used.
void make_whole_numbers(const ChunkLayout& layout, Scratch& __restrict work) {
  const std::uint16_t* steps = layout.steps.data();
  for (std::size_t i = 0, size = layout.rows.size(); i < size; ++i) {
    const double step_pu = steps[i] * ChunkLayout::unit_pu;
    const double exact_pu = std::sqrt(work.real[i] * work.real[i] + work.imaginary[i] * work.imaginary[i]);
    const double magnitude_pu = least(most(exact_pu, step_pu), magnitude_max_pu);
    const double error_pu = (step_pu * (std::numbers::sqrt2 / 2) + float_error_pu) * most(magnitude_pu, 1) +
                            std::abs(exact_pu - magnitude_pu);
    work.values[magnitude][i + 1] = round_wrapping(magnitude_pu / ChunkLayout::unit_pu);
    work.values[angle][i + 1] = round_wrapping(angle_in_turns(work.real[i], work.imaginary[i]) * 0x1p32);
    // Rounding is independent of the estimate's own error, so their squares add.
    work.values[sigma][i + 1] =
        code_upward(std::sqrt(work.sigmas[i] * work.sigmas[i] + error_pu * error_pu), sigma);
    work.values[bound][i + 1] = code_upward(work.bounds[i] + error_pu, bound);
    work.values[loose_bound][i + 1] = code_upward(work.loose_bounds[i] + error_pu, loose_bound);
  }
}

// The kinds that occur, commonest first. Each bus is given its place in that list.
Bytes rank_kinds(std::size_t count, Scratch& work) {
  std::array<int, kind_count> uses{};
  for (std::size_t i = 0; i < count; ++i) ++uses[work.kinds[i]];
  Bytes palette;
  for (std::uint8_t kind = 0; kind < kind_count; ++kind) {
    if (uses[kind] > 0) palette.push_back(kind);
  }
  std::ranges::sort(palette, {}, [&](std::uint8_t kind) { return std::pair(-uses[kind], kind); });
  std::array<std::uint8_t, kind_count> rank_of{};
  for (std::size_t rank = 0; rank < palette.size(); ++rank) rank_of[palette[rank]] = rank;
  for (std::size_t i = 0; i < count; ++i) work.ranks[i] = rank_of[work.kinds[i]];
  return palette;
}

// Each difference is from the parent as the decoder will have it, so errors don't add up along the tree.
std::size_t predict_voltages(const ChunkLayout& layout, Scratch& work) {
  std::size_t count = 0;
  for (std::size_t i = 0, size = layout.rows.size(); i < size; ++i) {
    const bool present = has(magnitude, work.kinds[i]);
    const std::uint32_t step = layout.steps[i];
    const double per_step = present ? 1.0 / step : 0;
    const auto predict = [&](Column column, std::uint32_t units) {
      const std::uint32_t predicted = work.values[column][layout.parents[i]];
      const auto difference = static_cast<std::int32_t>(work.values[column][i + 1] - predicted);
      const std::uint32_t steps = round_wrapping(difference * (per_step * (1.0 / units)));
      work.values[column][i + 1] = predicted + steps * (step * units);
      work.numbers[column][count] = fold_sign(steps);
    };
    predict(magnitude, 1);
    predict(angle, turns_per_unit);
    work.scales[count] = layout.scales[i];
    count += present ? 1 : 0;
  }
  return count;
}

template <Column column>
std::size_t predict_claims(const ChunkLayout& layout, Scratch& work) {
  std::size_t count = 0;
  for (std::size_t i = 0, size = layout.rows.size(); i < size; ++i) {
    const std::uint32_t present = has(column, work.kinds[i]);
    const std::uint32_t predicted = work.values[column][layout.parents[i]];
    const std::uint32_t difference = (work.values[column][i + 1] - predicted) & -present;
    work.values[column][i + 1] = predicted + difference;
    work.numbers[column][count] = fold_sign(difference);
    count += present;
  }
  return count;
}

auto scaled_order(int order, const Scratch& work) {
  return [order, scales = work.scales.data()](std::size_t i) {
    return std::clamp(order + scales[i], 0, golomb_order_max);
  };
}

auto fixed_order(int order) {
  return [order = std::clamp(order, 0, golomb_order_max)](std::size_t) { return order; };
}

Bytes encode_buses(const ChunkLayout& layout, std::span<const estimation::BusState> buses) {
  Scratch& work = scratch_of_thread();
  const std::size_t count = layout.rows.size();
  for (int column = 0; column < column_count; ++column) work.values[column][0] = origin[column];
  gather(layout, buses, work);
  make_whole_numbers(layout, work);
  const std::size_t voltages = predict_voltages(layout, work);
  const std::array counts{voltages, voltages, predict_claims<sigma>(layout, work),
                          predict_claims<bound>(layout, work), predict_claims<loose_bound>(layout, work)};
  Bytes out;
  out.reserve(5 * count + 32);
  Writer writer(out);
  writer(rank_kinds(count, work));
  work.writer.reset((column_count + 1) * count);
  work.writer.put_unary(std::span(work.ranks).first(count));
  for (int column = 0; column < column_count; ++column) {
    const auto numbers = std::span(work.numbers[column]).first(counts[column]);
    const int order = usual_order(numbers, column < sigma ? work.scales.data() : nullptr);
    writer(static_cast<std::int8_t>(order));
    column < sigma ? work.writer.put(numbers, scaled_order(order, work))
                   : work.writer.put(numbers, fixed_order(order));
  }
  work.writer.append_to(out);
  return out;
}

// Which buses have a value in some column, with a bit for each.
struct Presence {
  std::array<std::uint8_t, ChunkLayout::buses_max / 8> bits;
  std::uint32_t count = 0;
};

template <Column column>
Presence find_presence(std::size_t count, Scratch& __restrict work) {
  auto& flags = work.ranks;
  for (std::size_t i = 0; i < count; ++i) flags[i] = has(column, work.kinds[i]);
  std::fill(&flags[count], &flags[(count + 7) / 8 * 8], 0);
  Presence presence;  // NOLINT(*-member-init): no bit past the buses is read.
  for (std::size_t block = 0; block * 8 < count; ++block) {
    std::uint64_t eight = 0;
    std::memcpy(&eight, &flags[block * 8], sizeof eight);
    presence.bits[block] =
        eight * 0x0102'0408'1020'4080 >> 56;  // Each byte's lowest bit lands in the top byte.
    presence.count += eight * 0x0101'0101'0101'0101 >> 56;
  }
  return presence;
}

// Leaves the scales of the buses that have a voltage.
void pack_scales(const ChunkLayout& layout, const Presence& voltages, Scratch& __restrict work) {
  const std::uint8_t* scales = layout.scales.data();
  std::uint8_t* next = work.scales.data();
  for (std::size_t first = 0, count = layout.rows.size(); first < count; first += 8) {
    unsigned bits = voltages.bits[first / 8];
    if (bits == 0xFF) {
      next = std::copy_n(scales + first, 8, next);
      continue;
    }
    for (; bits != 0; bits &= bits - 1) *next++ = scales[first + std::countr_zero(bits)];
  }
}

// Moves each number to its bus's place, eight at a time and from the end, so that none is overwritten unread.
void spread(const Presence& presence, std::size_t count, std::uint32_t* numbers) {
  using Eight [[gnu::vector_size(32)]] = std::uint32_t;
  struct Ranks {
    std::array<std::uint32_t, 8> of_bits{};  // How many bits are set below each.
  };
  static constexpr auto table = [] {
    std::array<Ranks, 256> made{};
    for (unsigned bits = 0; bits < made.size(); ++bits) {
      for (unsigned bit = 0; bit < 8; ++bit)
        made[bits].of_bits[bit] = std::popcount(bits & ((1U << bit) - 1));
    }
    return made;
  }();
  if (presence.count == count || presence.count == 0) return;
  for (std::size_t block = (count + 7) / 8, left = presence.count; block-- > 0;) {
    const unsigned bits = presence.bits[block];
    left -= table[bits].of_bits[7] + (bits >> 7);
    Eight eight, ranks;  // NOLINT(*-isolate-declaration)
    std::memcpy(&eight, numbers + left, sizeof eight);
    std::memcpy(&ranks, &table[bits], sizeof ranks);
#ifdef __clang__
    for (int lane = 0; lane < 8; ++lane) ranks[lane] = eight[ranks[lane]];
#else
    ranks = __builtin_shuffle(eight, ranks);
#endif
    std::memcpy(numbers + block * 8, &ranks, sizeof ranks);
  }
}

// All columns in one pass, so that five chains of dependent additions overlap.
template <int decoded>
void add_up(const ChunkLayout& layout, Scratch& __restrict work) {
  const auto* parents = layout.parents.data();
  for (std::size_t i = 0, count = layout.rows.size(); i < count; ++i) {
    for (int column = 0; column < decoded; ++column)
      work.values[column][i + 1] = work.values[column][parents[i]] + work.numbers[column][i];
  }
}

// It has no branch, so that it is vectorised. Claims replace their numbers, and statuses their kinds.
template <int decoded>
void convert(std::size_t count, Scratch& __restrict work) {
  for (std::size_t i = 0; i < count; ++i) {
    const std::uint8_t kind = work.kinds[i];
    const double one = has(magnitude, kind) ? 1 : no_value;
    const double magnitude_pu =
        static_cast<std::int32_t>(work.values[magnitude][i + 1]) * (one * ChunkLayout::unit_pu);
    const double angle_deg = static_cast<std::int32_t>(work.values[angle][i + 1]) * (one * 360 * 0x1p-32);
    work.floats[0][i] = static_cast<float>(magnitude_pu);
    work.floats[1][i] = static_cast<float>(angle_deg);
    work.floats[2][i] = static_cast<float>(magnitude_pu - work.floats[0][i]);
    work.floats[3][i] = static_cast<float>(angle_deg - work.floats[1][i]);
    for (const Column column : {sigma, bound, loose_bound}) {
      if constexpr (decoded < column_count) break;
      const std::uint32_t present = has(column, kind);
      work.numbers[column][i] = (work.values[column][i + 1] << (dropped_bits[column] - 16) & -present) |
                                (BusColumns::no_claim & (present - 1));
    }
    work.kinds[i] = (kind & status_bits) | (kind & dead_bit) << 4;
  }
}

template <int decoded>
void scatter(const ChunkLayout& layout, estimation::Revision revision, const Scratch& work,
             BusColumns& columns) {
  // Bytes may alias anything, so all pointers are read once.
  const std::int32_t* rows = layout.rows.data();
  const auto [status, magnitudes, angles] =
      std::tuple(columns.status.data(), columns.magnitude_pu.data(), columns.angle_deg.data());
  const auto [sigmas, bounds, loose_bounds] =
      std::tuple(columns.sigma_pu.data(), columns.bound_pu.data(), columns.loose_bound_pu.data());
  const auto [magnitude_rests, angle_rests] =
      std::tuple(columns.magnitude_rest_pu.data(), columns.angle_rest_deg.data());
  const auto [steps, needs_rests] = std::tuple(layout.steps.data(), columns.needs_rests.data());
  // From this step on, which is that of a branch of 0.0002 pu, a float adds less than the step takes off.
  // An earlier release's estimate keeps the text that its release printed.
  const int coarse_step =
      revision < estimation::Revision::v0_5 ? 0 : static_cast<int>(2 * float_error_pu / ChunkLayout::unit_pu);
  for (std::size_t i = 0, count = layout.rows.size(); i < count; ++i) {
    const std::int32_t row = rows[i];
    if (row < 0) continue;
    status[row] = work.kinds[i];
    magnitudes[row] = work.floats[0][i];
    angles[row] = work.floats[1][i];
    magnitude_rests[row] = work.floats[2][i];
    angle_rests[row] = work.floats[3][i];
    needs_rests[row] = steps[i] < coarse_step;
    if constexpr (decoded < column_count) continue;
    sigmas[row] = work.numbers[sigma][i];
    bounds[row] = work.numbers[bound][i];
    loose_bounds[row] = work.numbers[loose_bound][i];
  }
}

// What comes before a chunk's codes.
struct ChunkLead {
  explicit ChunkLead(Reader& in) : palette(in.read<ByteView>()), orders(in.raw(column_count)) {
    for (const std::uint8_t kind : palette) {
      if (static_cast<BusStatus>(kind & status_bits) > BusStatus::unobservable)
        throw Malformed("unknown bus status");
    }
  }

  // NOLINTNEXTLINE(*-signed-char-misuse): it is a number.
  [[nodiscard]] int order(int column) const { return static_cast<std::int8_t>(orders[column]); }

  ByteView palette, orders;
};

// Leaves the kinds, and the first so many columns' numbers at their buses' places. A bus that lacks a value
// has any number there. Returns the size of the lead.
template <int decoded>
std::size_t read_numbers(const ChunkLayout& layout, ByteView bytes, Scratch& work) {
  const std::size_t count = layout.rows.size();
  Reader in(bytes);
  const ChunkLead lead(in);
  const std::size_t lead_size = bytes.size() - in.rest().size();
  work.reader.reset(in);
  work.reader.get_unary(std::span(work.numbers[0]).first(count));
  std::uint32_t highest_rank = 0;
  for (std::size_t i = 0; i < count; ++i) highest_rank = std::max(highest_rank, +work.numbers[0][i]);
  if (count > 0 && highest_rank >= lead.palette.size()) throw Malformed("a bus is of an unlisted kind");
  const std::uint8_t* palette = lead.palette.data();
#pragma GCC unroll 4
  for (std::size_t i = 0; i < count; ++i) work.kinds[i] = palette[work.numbers[0][i]];
  const Presence voltages = find_presence<magnitude>(count, work);
  const Presence bounds = find_presence<bound>(count, work);
  const Presence loose_bounds = find_presence<loose_bound>(count, work);
  pack_scales(layout, voltages, work);
  const std::array presences{&voltages, &voltages, &voltages, &bounds, &loose_bounds};
  for (int column = 0; column < decoded; ++column) {
    const auto numbers = std::span(work.numbers[column]).first(presences[column]->count);
    column < sigma ? work.reader.get(numbers, scaled_order(lead.order(column), work))
                   : work.reader.get(numbers, fixed_order(lead.order(column)));
    spread(*presences[column], count, numbers.data());
  }
  return lead_size;
}

// Calls `visit` with each of the first so many columns, as a constant.
template <int count>
void for_columns(const auto& visit) {
  [&]<int... column>(std::integer_sequence<int, column...>) {
    (visit(std::integral_constant<Column, static_cast<Column>(column)>{}), ...);
  }(std::make_integer_sequence<int, count>{});
}

// `steps_of(column, i)` is that bus's difference from its parent.
template <int decoded>
void finish_buses(const ChunkLayout& layout, estimation::Revision revision, const auto& steps_of,
                  Scratch& __restrict work, BusColumns& columns) {
  const std::size_t count = layout.rows.size();
  const std::uint16_t* steps = layout.steps.data();
  for_columns<decoded>([&](auto column) {
    work.values[column][0] = origin[column];
    for (std::size_t i = 0; i < count; ++i) {
      const std::uint32_t step = column == magnitude ? steps[i]
                                 : column == angle   ? steps[i] * turns_per_unit
                                                     : 1;
      work.numbers[column][i] = steps_of(column, i) * step & -std::uint32_t{has(column, work.kinds[i])};
    }
  });
  add_up<decoded>(layout, work);
  convert<decoded>(count, work);
  scatter<decoded>(layout, revision, work, columns);
}

// Of the first so many columns.
template <int decoded>
void decode_buses(const ChunkLayout& layout, estimation::Revision revision, ByteView bytes,
                  BusColumns& columns) {
  Scratch& work = scratch_of_thread();
  read_numbers<decoded>(layout, bytes, work);
  finish_buses<decoded>(
      layout, revision,
      [&work](Column column, std::size_t i) { return unfold_sign(work.numbers[column][i]); }, work, columns);
}

// The reverse of spread(), which also folds the signs.
void pack_column(const Presence& presence, std::size_t count, const std::uint32_t* __restrict values,
                 std::uint32_t* __restrict numbers) {
  using Eight [[gnu::vector_size(32)]] = std::uint32_t;
  static constexpr auto table = [] {
    std::array<std::array<std::uint32_t, 8>, 256> places{};
    for (unsigned bits = 0; bits < places.size(); ++bits) {
      for (unsigned bit = 0, next = 0; bit < 8; ++bit) {
        if ((bits >> bit & 1) != 0) places[bits][next++] = bit;
      }
    }
    return places;
  }();
  if (presence.count == 0) return;
  for (std::size_t i = 0; i < count; ++i) numbers[i] = fold_sign(values[i]);
  if (presence.count == count) return;
  for (std::size_t block = 0, next = 0; block * 8 < count; ++block) {
    Eight eight, places;  // NOLINT(*-isolate-declaration)
    std::memcpy(&eight, numbers + block * 8, sizeof eight);
    std::memcpy(&places, &table[presence.bits[block]], sizeof places);
#ifdef __clang__
    for (int lane = 0; lane < 8; ++lane) places[lane] = eight[places[lane]];
#else
    places = __builtin_shuffle(eight, places);
#endif
    std::memcpy(numbers + next, &places, sizeof places);
    next += std::popcount(presence.bits[block]);
  }
}

void pack_buses(const ChunkLayout& layout, const SectionNumbers& numbers, Bytes& out) {
  Scratch& work = scratch_of_thread();
  const std::size_t count = layout.rows.size();
  Reader in(numbers.lead);
  const ChunkLead lead(in);
  if (!in.done() || lead.palette.size() > 32) throw Malformed("a chunk's kinds make no sense");
  constexpr std::uint8_t unlisted = 0xFF;
  std::array<std::uint8_t, 256> rank_of{};
  rank_of.fill(unlisted);
  for (std::size_t rank = 0; rank < lead.palette.size(); ++rank) rank_of[lead.palette[rank]] = rank;
  const std::uint32_t* values = numbers.values.data();
  for (std::size_t i = 0; i < count; ++i) work.kinds[i] = values[i];
  std::uint8_t all_ranks = 0;
  for (std::size_t i = 0; i < count; ++i) all_ranks |= work.ranks[i] = rank_of[work.kinds[i]];
  if (all_ranks == unlisted) throw Malformed("a bus is of an unlisted kind");
  work.writer.reset(chunk_columns * count);
  work.writer.put_unary(std::span(work.ranks).first(count));
  const Presence voltages = find_presence<magnitude>(count, work);
  const Presence bounds = find_presence<bound>(count, work);
  const Presence loose_bounds = find_presence<loose_bound>(count, work);
  pack_scales(layout, voltages, work);
  const std::array presences{&voltages, &voltages, &voltages, &bounds, &loose_bounds};
  for (int column = 0; column < column_count; ++column) {
    pack_column(*presences[column], count, values + (column + 1) * count, work.numbers[0].data());
    const auto packed = std::span(work.numbers[0]).first(presences[column]->count);
    column < sigma ? work.writer.put(packed, scaled_order(lead.order(column), work))
                   : work.writer.put(packed, fixed_order(lead.order(column)));
  }
  Writer{out}.raw(numbers.lead);
  work.writer.append_to(out);
}

}  // namespace

void ChunkLayout::check(std::size_t row_count) const {
  const std::size_t count = rows.size();
  bool sound =
      count <= buses_max && parents.size() == count && steps.size() == count && scales.size() == count;
  for (std::size_t i = 0; sound && i < count; ++i)
    sound = parents[i] <= i && std::cmp_less(rows[i], row_count);
  if (!sound) throw Malformed("a chunk's layout makes no sense");
}

Bytes encode_chunk(const ChunkLayout& layout, std::span<const estimation::BusState> buses) {
  Bytes bytes;
  with_best_instructions([&] { bytes = encode_buses(layout, buses); });
  return bytes;
}

void decode_chunk(const ChunkLayout& layout, estimation::Revision revision, ByteView bytes,
                  BusColumns& columns) {
  with_best_instructions([&] { decode_buses<column_count>(layout, revision, bytes, columns); });
}

void decode_voltages(const ChunkLayout& layout, estimation::Revision revision, ByteView bytes,
                     BusColumns& columns) {
  with_best_instructions([&] { decode_buses<sigma>(layout, revision, bytes, columns); });
}

SectionNumbers unpack_chunk(const ChunkLayout& layout, ByteView bytes) {
  const std::size_t count = layout.rows.size();
  SectionNumbers numbers{{}, std::vector<std::uint32_t>(chunk_columns * count)};
  with_best_instructions([&, count] {
    Scratch& __restrict work = scratch_of_thread();
    Writer{numbers.lead}.raw(bytes.first(read_numbers<column_count>(layout, bytes, work)));
    std::uint32_t* __restrict values = std::copy_n(work.kinds.data(), count, numbers.values.data());
    for_columns<column_count>([&](auto column) {
      for (std::size_t i = 0; i < count; ++i) {
        values[column * count + i] =
            unfold_sign(work.numbers[column][i]) & -std::uint32_t{has(column, work.kinds[i])};
      }
    });
  });
  return numbers;
}

void pack_chunk(const ChunkLayout& layout, const SectionNumbers& numbers, Bytes& out) {
  with_best_instructions([&] { pack_buses(layout, numbers, out); });
}

void decode_numbers(const ChunkLayout& layout, estimation::Revision revision, const SectionNumbers& numbers,
                    BusColumns& columns) {
  with_best_instructions([&, count = layout.rows.size(), values = numbers.values.data()] {
    Scratch& work = scratch_of_thread();
    std::copy_n(values, count, work.kinds.data());
    finish_buses<column_count>(
        layout, revision,
        [count, values](Column column, std::size_t i) { return values[(column + 1) * count + i]; }, work,
        columns);
  });
}

SectionNumbers unpack_findings(ByteView bytes) {
  Reader in(bytes);
  const auto groups = in.read<std::vector<FindingGroup>>();
  SectionNumbers numbers{{bytes.begin(), bytes.end() - std::ssize(in.rest())}};
  with_best_instructions([&] {
    GolombReader& reader = scratch_of_thread().reader;
    reader.reset(in);
    numbers.values.resize(reader.numbers_left());
    std::span<std::uint32_t> rest = numbers.values;
    for (const FindingGroup& group : groups) {
      if (group.count > rest.size()) throw Malformed("findings are cut short");
      reader.get(rest.first(group.count), fixed_order(group.order));
      std::partial_sum(rest.begin(), rest.begin() + group.count, rest.begin());
      rest = rest.subspan(group.count);
    }
    numbers.values.resize(numbers.values.size() - rest.size());
  });
  return numbers;
}

void pack_findings(const SectionNumbers& numbers, Bytes& out) {
  GolombWriter& writer = scratch_of_thread().writer;
  writer.reset(numbers.values.size());
  std::span<const std::uint32_t> rest = numbers.values;
  std::vector<std::uint32_t> gaps;
  for (const FindingGroup& group : decode<std::vector<FindingGroup>>(numbers.lead)) {
    if (group.count > rest.size()) throw Malformed("findings are cut short");
    gaps.resize(group.count);
    std::adjacent_difference(rest.begin(), rest.begin() + group.count, gaps.begin());
    with_best_instructions([&] { writer.put(gaps, fixed_order(group.order)); });
    rest = rest.subspan(group.count);
  }
  Writer{out}.raw(numbers.lead);
  writer.append_to(out);
}

Bytes encode_findings(std::span<const estimation::Finding> findings) {
  std::map<std::tuple<estimation::Subject, estimation::Verdict, estimation::Reason>,
           std::vector<std::uint32_t>>
      by_kind;
  for (const estimation::Finding& one : findings)
    by_kind[{one.subject, one.verdict, one.reason}].push_back(one.index);
  GolombWriter& writer = scratch_of_thread().writer;
  writer.reset(findings.size());
  std::vector<FindingGroup> groups;
  for (auto& [kind, indices] : by_kind) {
    if (!std::ranges::is_sorted(indices)) std::ranges::sort(indices);
    std::adjacent_difference(indices.begin(), indices.end(), indices.begin());
    const auto& [subject, verdict, reason] = kind;
    const int order = usual_order(indices);
    groups.push_back({subject, verdict, reason, static_cast<std::int8_t>(order),
                      static_cast<std::uint32_t>(indices.size())});
    writer.put(indices, fixed_order(order));
  }
  Bytes out = encode(groups);
  writer.append_to(out);
  return out;
}

std::vector<estimation::Finding> decode_findings(ByteView bytes, bool for_older_readers) {
  const SectionNumbers numbers = unpack_findings(bytes);
  std::vector<estimation::Finding> findings;
  findings.reserve(numbers.values.size());
  const std::uint32_t* indices = numbers.values.data();
  for (const FindingGroup& group : decode<std::vector<FindingGroup>>(numbers.lead)) {
    const std::span own(std::exchange(indices, indices + group.count), group.count);
    if (group.is_for_older_readers() && !for_older_readers) continue;
    auto next = findings.insert(findings.end(), own.size(), {group.subject, 0, group.verdict, group.reason});
    for (const std::uint32_t index : own) (next++)->index = static_cast<std::int32_t>(index);
  }
  return findings;
}

}  // namespace meridian::wire
