#include "archive/column_codec.hpp"

#include <algorithm>
#include <array>
#include <cmath>

#include "base/best_instructions.hpp"

namespace meridian::archive {
namespace {

// The gains of an alpha-beta filter, as right shifts. High gains follow a clean signal exactly; low gains
// average the noise of earlier values away, where a plain difference would double its variance.
struct Gains {
  int level_shift;
  int trend_shift;
  bool has_trend;
};
// These are stored by position: append only.
constexpr std::array<Gains, 6> predictors{
    {{0, 0, false}, {0, 0, true}, {1, 3, true}, {2, 5, true}, {3, 7, true}, {4, 0, false}}};
constexpr std::uint8_t constant_column = 0xFF;
constexpr std::uint32_t escape = 0xFF;  // The symbol for an error too large to split; 32 bits follow.

// What the writer and the reader both know before each value. All integer, so they agree on any machine.
class Model {
 public:
  Model(Gains gains, std::int32_t first, unsigned typical_error_bits)
      : gains_(gains),
        level_(widen(first)),
        error_sum_((std::uint64_t{1} << typical_error_bits >> 1) << memory_shift) {}

  [[nodiscard]] std::uint32_t prediction() const {
    return static_cast<std::uint32_t>((level_ + trend_ + half) >> fraction_bits);
  }
  // Leaves symbols of about 4 to 8 on average: enough of the error's shape for the entropy coder to use.
  [[nodiscard]] unsigned noise_bits() const { return std::bit_width(error_sum_ >> (memory_shift + 3)); }

  void learn(std::int32_t value, std::uint32_t folded_error) {
    const std::int64_t expected = level_ + trend_;
    const std::int64_t error = widen(value) - expected;
    level_ = expected + (error >> gains_.level_shift);
    if (gains_.has_trend) trend_ += error >> gains_.trend_shift;
    error_sum_ += folded_error - (error_sum_ >> memory_shift);
    after_jump_ = false;
  }
  // One jump is a step, such as an angle that wraps. Two in a row mean that the slope or the noise changed.
  void learn_jump(std::int32_t value) {
    if (after_jump_) {
      if (gains_.has_trend && gains_.level_shift == 0) trend_ = widen(value) - level_;
      error_sum_ = std::min((error_sum_ + 1) * 4, std::uint64_t{1} << (31 + memory_shift));
    }
    level_ = widen(value);
    after_jump_ = true;
  }

 private:
  static constexpr int fraction_bits = 8;
  static constexpr std::int64_t half = 1 << (fraction_bits - 1);
  static constexpr int memory_shift = 4;  // The size of the error is averaged over about 16 values.
  static std::int64_t widen(std::int32_t value) { return std::int64_t{value} * (1 << fraction_bits); }

  Gains gains_;
  std::int64_t level_;
  std::int64_t trend_ = 0;
  std::uint64_t error_sum_;
  bool after_jump_ = false;
};

// 0, -1, 1, -2 ... become 0, 1, 2, 3 ...
std::uint32_t fold(std::uint32_t error) { return (error << 1) ^ (0 - (error >> 31)); }
std::uint32_t unfold(std::uint32_t folded) { return (folded >> 1) ^ (0 - (folded & 1)); }

// Compiles `work(Gains)` once for each predictor, whose shifts then are constants.
template <std::size_t candidate = 0>
void with_gains(std::size_t predictor, const auto& work) {
  if (predictor == candidate) return with_best_instructions([&] { work(predictors[candidate]); });
  if constexpr (candidate + 1 < predictors.size()) with_gains<candidate + 1>(predictor, work);
}

// One lane for each predictor.
using Lanes [[gnu::vector_size(32)]] = float;
using WholeLanes [[gnu::vector_size(32)]] = std::int32_t;

// Tries all predictors at once, in floats. That is close enough, as any choice gives the values back exactly.
ColumnWriter::Choice try_predictors(Column sample) {
  Lanes kept{}, trend_gain{};
  for (std::size_t lane = 0; lane < predictors.size(); ++lane) {
    const Gains gains = predictors[lane];
    kept[lane] = 1 - 1 / static_cast<float>(1 << gains.level_shift);
    trend_gain[lane] = gains.has_trend ? 1 / static_cast<float>(1 << gains.trend_shift) : 0;
  }
  const std::size_t settled = std::max<std::size_t>(1, sample.size() / 3);
  Lanes lag{}, trend{};  // The level is so far behind the last value.
  // A float's bits, read as an integer, are close to its logarithm. Summing logarithms keeps one jump
  // from deciding the choice.
  constexpr int dropped_bits = 8;
  WholeLanes logarithms{};
  for (std::size_t i = 1; i < sample.size(); ++i) {
    const Lanes error = static_cast<float>(std::int64_t{sample[i]} - sample[i - 1]) + lag - trend;
    lag = error * kept;
    trend += error * trend_gain;
    const Lanes folded = 2 * (error < 0 ? -error : error) + 1;
    if (i >= settled) logarithms += reinterpret_cast<WholeLanes>(folded) >> dropped_bits;
  }
  std::uint8_t best = 0;
  for (std::uint8_t lane = 1; lane < std::uint8_t{predictors.size()}; ++lane) {
    if (logarithms[lane] < logarithms[best]) best = lane;
  }
  return {best,
          logarithms[best] / static_cast<double>(sample.size() - settled) / (1 << (23 - dropped_bits)) - 127};
}

}  // namespace

ColumnWriter::Choice ColumnWriter::choose(Column column) {
  if (column.empty() || std::equal(column.begin() + 1, column.end(), column.begin()))
    return {constant_column};
  Choice choice;
  with_best_instructions(
      [&] { choice = try_predictors(column.first(std::min(column.size(), sample_size))); });
  return choice;
}

double ColumnWriter::Choice::bits_a_value() const {
  // For Gaussian noise the entropy lies about this far above the mean logarithm of the folded error.
  constexpr double spread_bits = 2;
  return predictor == constant_column ? 0 : bits + spread_bits;
}

void ColumnWriter::write(Column column, Choice choice) {
  if (column.empty()) return;
  Writer header(symbols_);
  header(choice.predictor, column[0]);
  if (choice.predictor == constant_column) return;
  const auto typical_error_bits = static_cast<std::uint8_t>(std::min(std::lround(choice.bits) + 1, 32L));
  header(typical_error_bits);

  const std::size_t symbols_before = symbols_.size();
  const std::size_t noise_before = noise_.size();
  symbols_.resize(symbols_before + column.size() - 1);
  noise_.resize(noise_before + column.size() * sizeof(std::uint32_t) + sizeof waiting_);
  with_gains(choice.predictor, [&](Gains gains) {
    std::uint8_t* symbol = symbols_.data() + symbols_before;
    std::uint8_t* noise = noise_.data() + noise_before;
    std::uint64_t waiting = waiting_;
    unsigned waiting_count = waiting_count_;

    Model model(gains, column[0], typical_error_bits);
    for (const std::int32_t value : column.subspan(1)) {
      const std::uint32_t error = fold(static_cast<std::uint32_t>(value) - model.prediction());
      unsigned bits = model.noise_bits();
      const std::uint32_t high = std::min(error >> bits, escape);
      *symbol++ = static_cast<std::uint8_t>(high);
      if (high == escape) [[unlikely]] {
        bits = 32;
        model.learn_jump(value);
      } else {
        model.learn(value, error);
      }
      waiting |= (error & ((std::uint64_t{1} << bits) - 1)) << waiting_count;
      waiting_count += bits;
      std::memcpy(noise, &waiting, sizeof waiting);
      noise += waiting_count / 8;
      waiting >>= waiting_count & ~7U;
      waiting_count %= 8;
    }
    noise_.resize(noise - noise_.data());
    waiting_ = waiting;
    waiting_count_ = waiting_count;
  });
}

Bytes ColumnWriter::finish_noise() {
  // Whole, so that the reader can always load eight bytes at once.
  Writer writer(noise_);
  writer(waiting_);
  return std::move(noise_);
}

void ColumnReader::read(std::span<std::int32_t> column) {
  if (column.empty()) return;
  const auto predictor = symbols_.read<std::uint8_t>();
  column[0] = symbols_.read<std::int32_t>();
  if (predictor == constant_column) {
    std::ranges::fill(column.subspan(1), column[0]);
    return;
  }
  const auto typical_error_bits = symbols_.read<std::uint8_t>();
  if (predictor >= predictors.size() || typical_error_bits > 32)
    throw Malformed("a column's header is damaged");

  const ByteView symbols = symbols_.raw(column.size() - 1);
  bool is_whole = false;
  with_gains(predictor, [&](Gains gains) {
    const std::uint8_t* symbol = symbols.data();
    const ByteView noise = noise_;
    std::size_t bits_read = bits_read_;
    Model model(gains, column[0], typical_error_bits);
    for (std::int32_t& value : column.subspan(1)) {
      std::uint64_t word = 0;
      if (bits_read / 8 + sizeof word > noise.size()) return;
      std::memcpy(&word, noise.data() + bits_read / 8, sizeof word);
      word >>= bits_read % 8;
      const std::uint32_t high = *symbol++;
      if (high == escape) {
        value = static_cast<std::int32_t>(model.prediction() + unfold(static_cast<std::uint32_t>(word)));
        bits_read += 32;
        model.learn_jump(value);
      } else {
        const unsigned bits = model.noise_bits();
        const auto error =
            static_cast<std::uint32_t>(high << bits | (word & ((std::uint64_t{1} << bits) - 1)));
        value = static_cast<std::int32_t>(model.prediction() + unfold(error));
        bits_read += bits;
        model.learn(value, error);
      }
    }
    bits_read_ = bits_read;
    is_whole = true;
  });
  if (!is_whole) throw Malformed("a column is cut short");
}

}  // namespace meridian::archive
