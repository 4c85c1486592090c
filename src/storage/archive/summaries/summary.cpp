#include "archive/summaries/summary.hpp"

#include "archive/reader/schedule.hpp"

namespace meridian::archive {
namespace {

// Added to the size of a signal's name. Few signals have a third mark, and none had before release 0.6.
constexpr std::uint64_t has_third_mark = std::uint64_t{1} << 32;

bool is_of_arrivals(Subject subject) { return subject >= first_arrivals && subject < first_named; }

auto counts_in(auto& arrivals) {
  return std::array{&arrivals.present,        &arrivals.unusable,   &arrivals.conflicts,
                    &arrivals.forged,         &arrivals.readings,   &arrivals.unverified,
                    &arrivals.bad_signatures, &arrivals.undecodable};
}

auto counts_of_sums(auto& sums) {
  return std::array{&sums.count, &sums.left_out, &sums.marked[0], &sums.marked[1]};
}

void write_signal(Bytes& out, const SignalSums& signal) {
  const Sums& sums = signal.sums;
  Writer writer(out);
  write_varint(out, signal.name.size() + (sums.marked[2] > 0 ? has_third_mark : 0));
  writer.raw(as_bytes(signal.name));
  if (!signal.name.empty()) writer(signal.base);
  for (const std::uint64_t* count : counts_of_sums(sums)) write_varint(out, *count);
  if (sums.marked[2] > 0) write_varint(out, sums.marked[2]);
  if (sums.count == 0) return;
  const auto count = static_cast<double>(sums.count);
  constexpr double float_max = std::numeric_limits<float>::max();
  for (const double value :
       {sums.magnitude.low, sums.magnitude.high, sums.angle_deg.low, sums.angle_deg.high,
        sums.magnitudes / count, sums.directions.real() / count, sums.directions.imag() / count})
    writer(static_cast<float>(std::clamp(value, -float_max, float_max)));
}

SignalSums read_signal(Reader& in) {
  const std::uint64_t size = read_varint(in);
  SignalSums signal{std::string(as_text(in.raw(size & ~has_third_mark)))};
  if (!signal.name.empty()) in(signal.base);
  Sums& sums = signal.sums;
  for (std::uint64_t* count : counts_of_sums(sums)) *count = read_varint(in);
  if ((size & has_third_mark) != 0) sums.marked[2] = read_varint(in);
  if (sums.count == 0) return signal;
  const auto next = [&]() -> double { return in.read<float>(); };
  sums.magnitude = {next(), next()};
  sums.angle_deg = {next(), next()};
  sums.magnitudes = next() * static_cast<double>(sums.count);
  sums.directions = Complex{next(), next()} * static_cast<double>(sums.count);
  return signal;
}

void write_arrivals(Bytes& out, const Arrivals& arrivals) {
  Writer{out}(arrivals.blocks_print);
  for (const std::uint64_t* count : counts_in(arrivals)) write_varint(out, *count);
  write_varint(out, arrivals.delays_ms.size());
  for (const auto& [delay_ms, count] : arrivals.delays_ms) {
    write_varint(out, delay_ms);
    write_varint(out, count);
  }
  for (const Stretch& stretch : arrivals.stretches) {
    Writer{out}(static_cast<std::int16_t>(stretch.data_rate));
    for (const Slot slots : {stretch.model_from, stretch.first, stretch.last, stretch.longest_gap})
      write_varint(out, slots);
  }
}

void read_arrivals(Reader& in, Arrivals& arrivals) {
  in(arrivals.blocks_print);
  for (std::uint64_t* count : counts_in(arrivals)) *count = read_varint(in);
  for (std::uint64_t left = read_varint(in); left > 0; --left) {
    const auto delay_ms = static_cast<std::uint16_t>(read_varint(in));
    arrivals.delays_ms.emplace_back(delay_ms, read_varint(in));
  }
  while (!in.done()) {
    Stretch& stretch = arrivals.stretches.emplace_back(Stretch{.data_rate = in.read<std::int16_t>()});
    for (Slot* slots : {&stretch.model_from, &stretch.first, &stretch.last, &stretch.longest_gap}) {
      *slots = static_cast<Slot>(read_varint(in));
      if (*slots < 0 || *slots > first_slot_of(window_end))
        throw Malformed("a summary's times make no sense");
    }
  }
}

}  // namespace

void Sums::merge(const Sums& other) {
  count += other.count;
  left_out += other.left_out;
  std::ranges::transform(marked, other.marked, marked.begin(), std::plus{});
  magnitudes += other.magnitudes;
  magnitude.widen(other.magnitude);
  directions += other.directions;
  angle_deg.widen(other.angle_deg);
}

void Arrivals::count_delay(std::uint16_t delay_ms, std::uint64_t count) {
  auto found = std::ranges::lower_bound(delays_ms, std::pair(delay_ms, std::uint64_t{0}));
  if (found == delays_ms.end() || found->first != delay_ms) found = delays_ms.emplace(found, delay_ms, 0);
  found->second += count;
}

void Arrivals::append(const Stretch& later, SlotRate rate) {
  if (stretches.empty() || stretches.back().model_from != later.model_from ||
      stretches.back().data_rate != later.data_rate)
    return stretches.push_back(later);
  Stretch& stretch = stretches.back();
  const Slot gap = later.first == stretch.last + 1
                       ? 0
                       : later.first - Schedule(stretch.data_rate, rate).slot_due_from(stretch.last + 1);
  stretch.longest_gap = std::max({stretch.longest_gap, gap, later.longest_gap});
  stretch.last = later.last;
}

Sums& Summary::sums_of(std::string_view name, float base) {
  for (SignalSums& signal : signals) {
    if (signal.base == base && signal.name == name) return signal.sums;
  }
  return signals.emplace_back(SignalSums{std::string(name), base}).sums;
}

void Summary::append(const Summary& later, SlotRate rate) {
  for (const SignalSums& signal : later.signals) sums_of(signal.name, signal.base).merge(signal.sums);
  const auto counts = counts_in(arrivals);
  const auto later_counts = counts_in(later.arrivals);
  for (std::size_t at = 0; at < counts.size(); ++at) *counts[at] += *later_counts[at];
  for (const auto& [delay_ms, count] : later.arrivals.delays_ms) arrivals.count_delay(delay_ms, count);
  for (const Stretch& stretch : later.arrivals.stretches) arrivals.append(stretch, rate);
}

std::uint64_t Summary::items() const {
  std::uint64_t items = arrivals.readings + arrivals.bad_signatures + arrivals.undecodable;
  for (const SignalSums& signal : signals) items += signal.sums.count + signal.sums.left_out;
  return items;
}

Bytes encode_summary(Subject subject, const Summary& summary) {
  Bytes out;
  out.reserve(64 * (summary.signals.size() + 2));
  if (is_of_arrivals(subject)) write_arrivals(out, summary.arrivals);
  for (const SignalSums& signal : summary.signals) write_signal(out, signal);
  return out;
}

Summary decode_summary(Subject subject, ByteView bytes) {
  Summary summary;
  Reader in(bytes);
  if (is_of_arrivals(subject)) read_arrivals(in, summary.arrivals);
  while (!in.done()) summary.signals.push_back(read_signal(in));
  return summary;
}

void write_varint(Bytes& out, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) out.push_back(static_cast<std::uint8_t>(value | 0x80));
  out.push_back(static_cast<std::uint8_t>(value));
}

std::uint64_t read_varint(Reader& in) {
  std::uint64_t value = 0;
  for (int shift = 0; shift < 64; shift += 7) {
    const std::uint64_t byte = in.read<std::uint8_t>();
    value |= (byte & 0x7F) << shift;
    if (byte < 0x80) return value;
  }
  throw Malformed("a number is too long");
}

}  // namespace meridian::archive
