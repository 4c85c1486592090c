#pragma once

// Lossless coding of columns of measurements. Each value is predicted from those before it. The low bits
// of the error are noise and are packed as they are; the high part becomes one byte, a "symbol", which
// the caller hands to an entropy coder.

#include "base/codec.hpp"

namespace meridian::archive {

using Column = std::span<const std::int32_t>;

class ColumnWriter {
 public:
  struct Choice {
    std::uint8_t predictor = 0;
    double bits = 0;  // Of its typical error.

    [[nodiscard]] double bits_a_value() const;  // Roughly what the column will take.
  };
  // Unless the column is constant, only so many of its first values count.
  static constexpr std::size_t sample_size = 48;
  static Choice choose(Column column);

  void write(Column column, Choice choice);  // The choice must be for this whole column.
  void write(Column column) { write(column, choose(column)); }

  Bytes& symbols() { return symbols_; }
  Bytes finish_noise();

 private:
  Bytes symbols_;
  Bytes noise_;
  std::uint64_t waiting_ = 0;  // Bits that don't yet fill a byte.
  unsigned waiting_count_ = 0;
};

// Throws Malformed rather than read past either input.
class ColumnReader {
 public:
  ColumnReader(ByteView symbols, ByteView noise) : symbols_(symbols), noise_(noise) {}

  void read(std::span<std::int32_t> column);

  Reader& symbols() { return symbols_; }

 private:
  Reader symbols_;
  ByteView noise_;
  std::size_t bits_read_ = 0;
};

}  // namespace meridian::archive
