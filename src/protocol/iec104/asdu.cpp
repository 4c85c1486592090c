#include "iec104/asdu.hpp"

#include <cmath>

#include "base/codec.hpp"

namespace meridian::iec104 {
namespace {

enum class Element : std::uint8_t { single, double_, step, normalised, bare_normalised, scaled, real };

struct Layout {
  Element element{};
  std::uint8_t plain = 0, with_short_time = 0, with_time = 0;  // Its types.
};

constexpr std::array<Layout, 7> layouts{{{Element::single, 1, 2, 30},
                                         {Element::double_, 3, 4, 31},
                                         {Element::step, 5, 6, 32},
                                         {Element::normalised, 9, 10, 34},
                                         {Element::scaled, 11, 12, 35},
                                         {Element::real, 13, 14, 36},
                                         {Element::bare_normalised, 21}}};

constexpr int invalid_bit = 0x80;
constexpr int doubtful_bits = 0x70;  // NT, SB and BL.
constexpr int overflow_bit = 0x01;

Reading read_element(Reader& in, Element element) {
  const auto with_quality = [](Form form, double value, int quality, bool has_no_value) {
    return Reading{0, form, value, (quality & invalid_bit) != 0 || has_no_value,
                   (quality & doubtful_bits) != 0};
  };
  const auto measured = [&](Form form, double value) {
    const int quality = element == Element::bare_normalised ? 0 : in.read<std::uint8_t>();
    return with_quality(form, value, quality, (quality & overflow_bit) != 0 || !std::isfinite(value));
  };
  if (element == Element::real) return measured(Form::measured, in.read<float>());
  if (element == Element::scaled) return measured(Form::measured, in.read<std::int16_t>());
  if (element > Element::step) return measured(Form::normalised, in.read<std::int16_t>() / 32768.0);
  const int byte = in.read<std::uint8_t>();
  if (element == Element::single) return with_quality(Form::single, byte & 1, byte, false);
  if (element == Element::double_)
    return with_quality(Form::double_, (byte & 3) == 2 ? 1 : 0, byte, (byte & 3) % 3 == 0);
  Reading step = measured(Form::step, (byte & 0x3F) - (byte & 0x40));
  step.is_doubtful |= (byte & 0x80) != 0;
  return step;
}

// CP56Time2a. Nothing if it is marked invalid, or is no time.
std::optional<Instant> read_time(Reader& in) {
  namespace chrono = std::chrono;
  const int milliseconds = in.read<std::uint16_t>();
  const ByteView rest = in.raw(5);
  const int minute = rest[0] & 0x3F, hour = rest[1] & 0x1F, summer = rest[1] >> 7;
  const chrono::year_month_day date{chrono::year(2000 + (rest[4] & 0x7F)), chrono::month(rest[3] & 0x0FU),
                                    chrono::day(rest[2] & 0x1FU)};
  if ((rest[0] & invalid_bit) != 0 || !date.ok() || hour > 23 || minute > 59 || milliseconds > 59'999)
    return std::nullopt;
  return Instant(chrono::sys_days(date).time_since_epoch() + (hour - summer) * 1h + minute * 1min +
                 milliseconds * 1ms);
}

}  // namespace

Asdu parse_asdu(ByteView bytes) {
  Reader in(bytes);
  const ByteView head = in.raw(4);  // The type, the count, the cause and the originator.
  Asdu asdu{head[0], static_cast<std::uint8_t>(head[2] & 0x3F), (head[2] & 0x40) != 0, (head[2] & 0x80) != 0,
            in.read<CommonAddress>()};
  const auto* layout = std::ranges::find_if(layouts, [&](const Layout& one) {
    return asdu.type == one.plain || asdu.type == one.with_short_time || asdu.type == one.with_time;
  });
  if (asdu.type == 0 || layout == layouts.end()) return asdu;
  const bool is_sequence = (head[1] & 0x80) != 0;  // Only the first has an address.
  ObjectAddress address = 0;
  for (int index = 0; index < (head[1] & 0x7F); ++index, ++address) {
    if (index == 0 || !is_sequence) {
      const ByteView three = in.raw(3);
      address = three[0] | three[1] << 8 | three[2] << 16;
    }
    Reading& reading = asdu.readings.emplace_back(read_element(in, layout->element));
    reading.address = address;
    if (asdu.type == layout->with_short_time) in.raw(3);  // It lacks the hour.
    if (asdu.type == layout->with_time) reading.time = read_time(in);
  }
  if (!in.done()) throw Malformed("an ASDU of type {} is longer than its points", asdu.type);
  return asdu;
}

Bytes general_interrogation(CommonAddress station) {
  return {type::interrogation,
          1,
          cause::activation,
          0,
          static_cast<std::uint8_t>(station),
          static_cast<std::uint8_t>(station >> 8),
          0,
          0,
          0,
          cause::interrogated};
}

}  // namespace meridian::iec104
