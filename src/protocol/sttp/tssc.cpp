#include "sttp/tssc.hpp"

#include <numeric>

#include "base/codec.hpp"

namespace meridian::sttp {
namespace {

using Point = TsscMemory::Point;

// A value has a code for each of its signal, time and quality that isn't as guessed, in that order, and then
// always one for its number.
namespace code {
constexpr std::uint8_t end = 0;
constexpr std::uint8_t signal_xor = 1;    // Seven: of 1 to 6 nibbles, or 8.
constexpr std::uint8_t step_forward = 8;  // Four each.
constexpr std::uint8_t step_back = 12;
constexpr std::uint8_t time_before = 16;
constexpr std::uint8_t time_xor = 17;
constexpr std::uint8_t quality_before = 18;
constexpr std::uint8_t quality_given = 19;
constexpr std::uint8_t recent_number = 20;  // Three.
constexpr std::uint8_t zero = 23;
constexpr std::uint8_t number_xor = 24;  // Eight: of 1 to 8 nibbles.
}  // namespace code

constexpr int code_bits = 5;
constexpr int varint_groups_max = 8;                        // Of seven bits. A ninth byte has eight.
constexpr std::size_t value_bytes_max = 4 + 4 + 9 + 5 + 4;  // Its codes, signal, time, quality and number.

int nibbles_in(std::uint32_t bits) { return (static_cast<int>(std::bit_width(bits)) + 3) / 4; }

// Moves a number to the front of the three that are remembered. `rank` is its place there, or 2 if it has
// none.
void bring_forward(Point& point, std::uint32_t bits, int rank) {
  if (rank >= 2) point.bits[2] = point.bits[1];
  if (rank >= 1) point.bits[1] = point.bits[0];
  point.bits[0] = bits;
}

// Bits and whole bytes share a block. A byte of bits lies where the block ended when its first bit was
// written.
class BlockWriter {
 public:
  explicit BlockWriter(std::uint8_t* start) : end_(start) {}

  void put_code(Point& context, int code) {
    const auto is_at = [&](int place) {
      return static_cast<unsigned>(context.short_codes[place] == code) << place;
    };
    const int rank = std::countr_zero(is_at(0) | is_at(1) | is_at(2) | 1U << context.short_count);
    const int is_long = static_cast<int>(rank == context.short_count);
    put_bits(1 + is_long * (code - 1), rank + 1 + is_long * (code_bits - 1));
    context.count(code);
  }

  // It may scribble on four bytes past the end.
  void put_nibbles(std::uint32_t bits, int count) {
    const int odd_bits = (count & 1) * 4;
    put_bits(bits & ((1U << odd_bits) - 1), odd_bits);
    bits >>= odd_bits;
    std::memcpy(end_, &bits, sizeof bits);
    end_ += count / 2;
  }

  void put_varint(std::uint64_t number) {
    for (int group = 0; group < varint_groups_max && number >= 0x80; ++group, number >>= 7)
      *end_++ = number | 0x80;
    *end_++ = number;
  }

  std::uint8_t* finish(Point& context) {
    if (pending_count_ > 0) put_code(context, code::end);  // Or the padding would be read as codes.
    if (pending_count_ > 0) put_bits(0, 8 - pending_count_);
    return end_;
  }

 private:
  // At most eight. It has no branches, as noise decides the counts. An unfinished byte is written again
  // later.
  void put_bits(std::uint32_t bits, int count) {
    const int before = pending_count_;
    begin_bit_byte(static_cast<int>(before == 0) & static_cast<int>(count > 0));
    pending_ = pending_ << count | bits;
    pending_count_ = (before + count) & 7;
    *bit_byte_ = pending_ >> pending_count_;
    begin_bit_byte(static_cast<int>(before + count > 8));
  }

  void begin_bit_byte(int once_or_not) {
    bit_byte_ += (end_ - bit_byte_) * once_or_not;
    end_ += once_or_not;
  }

  std::uint8_t* end_;
  std::uint8_t* bit_byte_ = end_;
  std::uint32_t pending_ = 0;
  int pending_count_ = 0;
};

class BlockReader {
 public:
  explicit BlockReader(ByteView block) : bytes_(block) {}

  [[nodiscard]] bool done() const { return bytes_.done() && pending_count_ == 0; }

  int take_code(Point& context) {
    int rank = 0;
    while (rank < context.short_count && take_bits(1) == 0) ++rank;
    const std::uint8_t code = rank < context.short_count ? context.short_codes[rank] : take_bits(code_bits);
    context.count(code);
    return code;
  }

  std::uint32_t take_nibbles(int count) {
    int shift = count % 2 * 4;
    std::uint32_t bits = take_bits(shift);
    for (; shift < 4 * count; shift += 8) bits |= std::uint32_t{bytes_.read<std::uint8_t>()} << shift;
    return bits;
  }

  std::uint64_t take_varint() {
    std::uint64_t number = 0;
    for (int group = 0;; ++group) {
      const std::uint64_t byte = bytes_.read<std::uint8_t>();
      if (group == varint_groups_max || byte < 0x80) return number | byte << 7 * group;
      number |= (byte & 0x7F) << 7 * group;
    }
  }

 private:
  std::uint32_t take_bits(int count) {
    if (pending_count_ < count) {
      pending_ = pending_ << 8 | bytes_.read<std::uint8_t>();
      pending_count_ += 8;
    }
    pending_count_ -= count;
    return pending_ >> pending_count_ & ((1U << count) - 1);
  }

  Reader bytes_;
  std::uint32_t pending_ = 0;
  int pending_count_ = 0;
};

int code_for_time(const TsscMemory& memory, Ticks time) {
  if (time == memory.times[1]) return code::time_before;
  for (int rank = 0; rank < std::ssize(memory.steps); ++rank) {
    if (time == memory.times[0] + memory.steps[rank]) return code::step_forward + rank;
    if (time == memory.times[0] - memory.steps[rank]) return code::step_back + rank;
  }
  return code::time_xor;
}

Ticks take_time(const TsscMemory& memory, int time_code, BlockReader& reader) {
  if (time_code < code::step_back) return memory.times[0] + memory.steps[time_code - code::step_forward];
  if (time_code < code::time_before) return memory.times[0] - memory.steps[time_code - code::step_back];
  return time_code == code::time_before ? memory.times[1] : memory.times[0] ^ reader.take_varint();
}

void put_number(BlockWriter& writer, Point& context, Point& point, std::uint32_t bits) {
  const int rank = bits == point.bits[0] ? 0 : bits == point.bits[1] ? 1 : 2;
  if (bits == point.bits[rank]) {
    writer.put_code(context, code::recent_number + rank);
  } else if (bits == 0) {
    writer.put_code(context, code::zero);
  } else {
    const std::uint32_t change = bits ^ point.bits[0];
    writer.put_code(context, code::number_xor + nibbles_in(change) - 1);
    writer.put_nibbles(change, nibbles_in(change));
  }
  bring_forward(point, bits, rank);
}

}  // namespace

Point::Point(std::uint32_t successor)
    : next(successor), short_codes{code::recent_number, code::recent_number + 1, code::recent_number + 2} {}

inline void Point::count(std::uint8_t code) {
  ++counts[code];
  if (--until_choice == 0) choose_short_codes();
}

// Takes the table that would have been shortest for the codes since the last choice. Ties go to the lower
// code and the smaller table: both ends must break them alike.
void Point::choose_short_codes() {
  int others = std::accumulate(counts.begin(), counts.end(), 0);
  int short_bits = 0;
  int least_bits = others * code_bits;
  short_count = 0;
  for (int length = 1; length <= std::ssize(short_codes); ++length) {
    auto* const commonest = std::ranges::max_element(counts);
    short_codes[length - 1] = commonest - counts.begin();
    short_bits += *commonest * length;
    others -= *commonest;
    *commonest = 0;
    if (const int all_bits = short_bits + others * (length + code_bits); all_bits < least_bits) {
      least_bits = all_bits;
      short_count = length;
    }
  }
  counts = {};
  until_choice = has_chosen ? 101 : 21;
  has_chosen = true;
}

inline Point& TsscMemory::point_of(std::uint32_t signal) {
  while (points.size() <= signal + 1) points.emplace_back(points.size());
  return points[signal + 1];
}

void TsscMemory::move_to(Ticks time) {
  const Ticks step = std::min(time - times[0], times[0] - time);
  if (auto* const place = std::ranges::lower_bound(steps, step); place != steps.end() && *place != step) {
    std::shift_right(place, steps.end(), 1);
    *place = step;
  }
  times = {time, times[0]};
}

[[gnu::flatten]] void TsscEncoder::encode(std::span<const Value> values, Bytes& out) {
  block_.resize(std::max(block_.size(), (values.size() + 1) * value_bytes_max));
  BlockWriter writer(block_.data());
  for (const Value& value : values) {
    Point& point = memory_.point_of(value.signal);
    Point& context = memory_.points[memory_.last_point];
    memory_.last_point = value.signal + 1;
    if (const std::uint32_t change = value.signal ^ context.next; change != 0) {
      const int nibbles = std::min(nibbles_in(change), 6);
      static_assert(signals_max < 1 << 24);
      writer.put_code(context, code::signal_xor + nibbles - 1);
      writer.put_nibbles(change, nibbles);
      context.next = value.signal;
    }
    if (value.ticks != memory_.times[0]) {
      const int time_code = code_for_time(memory_, value.ticks);
      writer.put_code(context, time_code);
      if (time_code == code::time_xor) writer.put_varint(value.ticks ^ memory_.times[0]);
      memory_.move_to(value.ticks);
    }
    if (value.quality != point.qualities[0]) {
      const bool is_known = value.quality == point.qualities[1];
      writer.put_code(context, is_known ? code::quality_before : code::quality_given);
      if (!is_known) writer.put_varint(value.quality);
      point.qualities = {value.quality, point.qualities[0]};
    }
    put_number(writer, context, point, std::bit_cast<std::uint32_t>(value.number));
  }
  out.insert(out.end(), block_.data(), writer.finish(memory_.points[memory_.last_point]));
}

void TsscDecoder::decode(ByteView block, std::vector<Value>& values) {
  BlockReader reader(block);
  const auto next_code = [&] { return reader.take_code(memory_.points[memory_.last_point]); };
  while (!reader.done()) {
    int found = next_code();
    if (found == code::end) return;
    if (found < code::step_forward) {
      const int nibbles = found - code::signal_xor + 1;
      memory_.points[memory_.last_point].next ^= reader.take_nibbles(nibbles == 7 ? 8 : nibbles);
      found = next_code();
    }
    const std::uint32_t signal = memory_.points[memory_.last_point].next;
    if (signal >= signals_max) throw Malformed("it sent signal {}, and the limit is {}", signal, signals_max);
    Point& point = memory_.point_of(signal);
    if (found >= code::step_forward && found <= code::time_xor) {
      memory_.move_to(take_time(memory_, found, reader));
      found = next_code();
    }
    if (found == code::quality_before || found == code::quality_given) {
      const std::uint32_t flags = found == code::quality_given ? reader.take_varint() : point.qualities[1];
      point.qualities = {flags, point.qualities[0]};
      found = next_code();
    }
    if (found < code::recent_number) throw Malformed("its compressed values have codes out of order");
    const int rank = std::min(found - code::recent_number, 2);
    const std::uint32_t bits = found < code::zero ? point.bits[rank]
                               : found == code::zero
                                   ? 0
                                   : point.bits[0] ^ reader.take_nibbles(found - code::number_xor + 1);
    bring_forward(point, bits, rank);
    values.push_back({memory_.times[0], signal, point.qualities[0], std::bit_cast<float>(bits)});
    memory_.last_point = signal + 1;
  }
}

}  // namespace meridian::sttp
