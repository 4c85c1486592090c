#pragma once

// Exponential Golomb codes. A number u of order k is w = u + 2^k, whose top bit is at place n: n - k zeros
// and a one, then the n bits below the top. All the first parts of a section stand together, and then all
// the second, each packed from a byte's lowest bit. So neither waits for the other, and an array language
// reads both without a loop.

#include <cmath>

#include "base/codec.hpp"

namespace meridian::wire {

constexpr int golomb_order_max = 30;

constexpr std::uint32_t fold_sign(std::uint32_t number) { return number << 1 ^ -(number >> 31); }
constexpr std::uint32_t unfold_sign(std::uint32_t number) { return number >> 1 ^ -(number & 1); }

// A code is shortest when its order is a little under the numbers' usual length. Every fourth is enough.
inline int usual_order(std::span<const std::uint32_t> numbers, const std::uint8_t* scales = nullptr) {
  int sum = 0;
  int count = 0;
  for (std::size_t i = 0; i < numbers.size(); i += 4, ++count)
    sum += static_cast<int>(std::bit_width(numbers[i])) - (scales != nullptr ? scales[i] : 0);
  return count == 0 ? 0 : static_cast<int>(std::floor(static_cast<double>(sum) / count - 0.5));
}

class GolombWriter {
 public:
  // For up to `count` numbers. The buffers only grow, so it pays to keep a writer.
  void reset(std::size_t count) {
    constexpr std::size_t bytes_max = 5;  // Of either part.
    for (Part* part : {&unary_, &binary_}) {
      part->bytes.resize(std::max(part->bytes.size(), bytes_max * count + sizeof(std::uint64_t)));
      part->cursor = {part->bytes.data()};
    }
  }

  void put_unary(std::span<const std::uint8_t> numbers) {  // Each below 32.
    for (std::size_t first = 0; first < numbers.size(); first += Block::size) {
      const std::size_t count = std::min(Block::size, numbers.size() - first);
      Block block;  // NOLINT(*-member-init)
      for (std::size_t i = 0; i < count; ++i) block.set(i, 1U << numbers[first + i], numbers[first + i] + 1);
      block.put(count, unary_.cursor);
    }
  }

  // `order_of(i)` is the order of numbers[i].
  void put(std::span<const std::uint32_t> numbers, const auto& order_of) {
    for (std::size_t first = 0; first < numbers.size(); first += Block::size) {
      const std::size_t count = std::min(Block::size, numbers.size() - first);
      Block unary, binary;  // NOLINT(*-member-init,*-isolate-declaration)
      std::uint32_t all_bits = 0;
      for (std::size_t i = 0; i < count; ++i) {
        const std::uint32_t order = order_of(first + i);
        all_bits |= numbers[first + i];
        const std::uint32_t word = (numbers[first + i] & usual_bits) + (1U << order);
        // A float's exponent finds the top bit of eight words at once. The mask keeps it from rounding up.
        const auto as_float = static_cast<float>(static_cast<std::int32_t>(word & ~(word >> 8)));
        const std::uint32_t top = (std::bit_cast<std::uint32_t>(as_float) >> 23) - 127;
        unary.set(i, 1U << (top - order), top - order + 1);
        binary.set(i, word ^ 1U << top, top);
      }
      if (all_bits <= usual_bits) {
        unary.put(count, unary_.cursor);
        binary.put(count, binary_.cursor);
        continue;
      }
      for (std::size_t i = first; i < first + count; ++i) put_one(numbers[i], order_of(i));
    }
  }

  void put_one(std::uint32_t number, int order) {
    const std::uint64_t word = number + (std::uint64_t{1} << order);
    const int top = 63 ^ std::countl_zero(word | 1);
    unary_.cursor.put(std::uint64_t{1} << (top - order), top - order + 1);
    binary_.cursor.put(word ^ (std::uint64_t{1} << top), top);
  }

  // The first parts with their length, then the second.
  void append_to(Bytes& out) const {
    Writer writer(out);
    writer(unary_.written());
    writer.raw(binary_.written());
  }

 private:
  struct Cursor {
    static constexpr unsigned bits_max = 56;  // At a time.
    std::uint8_t* next = nullptr;
    std::uint64_t pending = 0;
    unsigned pending_bits = 0;

    void put(std::uint64_t bits, unsigned count) {
      pending |= bits << pending_bits;
      pending_bits += count;
      std::memcpy(next, &pending, sizeof pending);
      next += pending_bits / 8;
      pending >>= pending_bits & ~7U;
      pending_bits %= 8;
    }
  };
  // Each write waits for the one before, so codes are first joined in twos and fours, which nothing waits
  // for.
  struct Block {
    static constexpr std::size_t size = 256;

    void set(std::size_t i, std::uint32_t its_bits, std::uint32_t width) {
      bits[i] = its_bits;
      widths[i] = width;
    }

    void put(std::size_t count, Cursor& to) {
      for (std::size_t i = count; i < count + 4; ++i) set(i, 0, 0);
      const std::size_t pairs = (count + 3) / 4 * 2;
      std::array<std::uint64_t, size / 2> joined, lengths;  // NOLINT(*-member-init,*-isolate-declaration)
      for (std::size_t i = 0; i < pairs; ++i) {
        std::uint64_t two = 0, sizes = 0;  // NOLINT(*-isolate-declaration)
        std::memcpy(&two, &bits[2 * i], sizeof two);
        std::memcpy(&sizes, &widths[2 * i], sizeof sizes);
        joined[i] = (two & 0xFFFF'FFFF) | (two >> 32) << (sizes & 0xFFFF'FFFF);
        lengths[i] = (sizes & 0xFFFF'FFFF) + (sizes >> 32);
      }
      Cursor cursor = to;
      for (std::size_t i = 0; i < pairs; i += 2) {
        if (lengths[i] + lengths[i + 1] <= Cursor::bits_max) [[likely]] {
          cursor.put(joined[i] | joined[i + 1] << lengths[i], lengths[i] + lengths[i + 1]);
        } else {
          for (std::size_t one = 2 * i; one < 2 * i + 4; ++one) cursor.put(bits[one], widths[one]);
        }
      }
      to = cursor;
    }

    std::array<std::uint32_t, size + 4> bits, widths;
  };
  static constexpr std::uint32_t usual_bits = (1U << 30) - 1;  // With any order, such a word fits an int.

  struct Part {
    Bytes bytes;
    Cursor cursor;

    [[nodiscard]] ByteView written() const {
      return {bytes.data(), cursor.next + (cursor.pending_bits > 0 ? 1 : 0)};
    }
  };

  Part unary_, binary_;
};

// Throws Malformed rather than read past the end.
class GolombReader {
 public:
  // Takes all that `in` has left.
  void reset(Reader& in) {
    list_ones(in.read<ByteView>());
    const ByteView binary = in.raw(in.rest().size());
    binary_.assign(binary.begin(), binary.end());
    binary_.resize(binary.size() + sizeof(std::uint64_t));
    binary_bits_ = 8 * binary.size();
    next_ = bit_ = 0;
  }

  [[nodiscard]] std::size_t numbers_left() const { return count_ - next_; }

  void get_unary(std::span<std::uint32_t> numbers) {
    const std::uint32_t* ones = take(numbers.size());
    for (std::size_t i = 0; i < numbers.size(); ++i) numbers[i] = ones[i + 1] - ones[i] - 1;
  }

  // In three passes, of which only the short middle one isn't vectorised.
  void get(std::span<std::uint32_t> numbers, const auto& order_of) {
    const std::size_t count = numbers.size();
    const std::uint32_t* ones = take(count);
    widths_.resize(std::max(widths_.size(), count));
    std::uint32_t* widths = widths_.data();
    std::uint32_t widest = 0;
    std::size_t bits = 0;
    for (std::size_t i = 0; i < count; ++i) {
      const std::uint32_t width = widths[i] = ones[i + 1] - ones[i] - 1 + order_of(i);
      widest = width > widest ? width : widest;
      bits += width;
    }
    if (widest > 32 || bit_ + bits > binary_bits_) throw Malformed("a coded number is cut short or too long");
    const std::uint8_t* binary = binary_.data();
#pragma GCC unroll 4
    for (std::size_t i = 0, bit = bit_; i < count; ++i) {
      std::uint64_t word = 0;
      std::memcpy(&word, binary + bit / 8, sizeof word);
      numbers[i] = word >> bit % 8;
      bit += widths[i];
    }
    bit_ += bits;
    const auto two_to = [](std::uint32_t power) { return std::uint32_t{power < 32} << power % 32; };
    for (std::size_t i = 0; i < count; ++i)
      numbers[i] = (numbers[i] & (two_to(widths[i]) - 1)) + two_to(widths[i]) - two_to(order_of(i));
  }

 private:
  // A table gives the places of a byte's ones, so that no branch depends on the data.
  void list_ones(ByteView unary) {
    struct Ones {
      std::array<std::uint32_t, 8> places{};
      std::uint32_t count = 0;
    };
    static constexpr auto table = [] {
      std::array<Ones, 256> made{};
      for (unsigned byte = 0; byte < made.size(); ++byte) {
        for (unsigned bit = 0; bit < 8; ++bit) {
          if ((byte >> bit & 1) != 0) made[byte].places[made[byte].count++] = bit + 1;
        }
      }
      return made;
    }();
    ones_.resize(std::max(ones_.size(), 8 * unary.size() + 9));
    std::uint32_t* next = &ones_[1];
    std::uint32_t base = 0;
    for (const std::uint8_t byte : unary) {
      using Eight [[gnu::vector_size(sizeof(Ones::places))]] = std::uint32_t;
      Eight places;
      std::memcpy(&places, table[byte].places.data(), sizeof places);
      places += base;
      std::memcpy(next, &places, sizeof places);
      next += table[byte].count;
      base += 8;
    }
    count_ = next - &ones_[1];
  }

  const std::uint32_t* take(std::size_t count) {
    if (count > numbers_left()) throw Malformed("a section has too few numbers");
    next_ += count;
    return &ones_[next_ - count];
  }

  std::vector<std::uint32_t> ones_;  // 0, then the place of each one, from 1.
  std::vector<std::uint32_t> widths_;
  std::size_t count_ = 0, next_ = 0;
  Bytes binary_;
  std::size_t binary_bits_ = 0, bit_ = 0;
};

}  // namespace meridian::wire
