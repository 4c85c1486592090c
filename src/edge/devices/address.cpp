#include "devices/address.hpp"

#include <arpa/inet.h>

#include <algorithm>
#include <charconv>

#include "base/error.hpp"
#include "devices/sttp/partner_tls.hpp"
#include "sttp/messages.hpp"

namespace meridian::devices {
namespace {

constexpr std::array<std::string_view, 5> schemes{"tcp", "udp", "tcp+udp", "push", "sttp"};  // By Transport.

// Takes the text up to the first `separator` off the front, and drops the separator.
std::string_view take_until(std::string_view& text, std::string_view separator) {
  const std::string_view part = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(part.size() + separator.size(), text.size()));
  return part;
}

}  // namespace

bool is_multicast_group(const std::string& host) {
  in_addr address{};
  return inet_pton(AF_INET, host.c_str(), &address) == 1 && IN_MULTICAST(ntohl(address.s_addr));
}

std::string name_of_stream(const DeviceAddress& address) {
  if (address.transport == Transport::sttp)
    return fmt::format("sttp://{}{}{}", address.device.text(),
                       address.partner.empty() ? "" : "?partner=", address.partner);
  std::string name =
      fmt::format("{}://{}?id={}", schemes.at(static_cast<std::size_t>(address.transport)),
                  address.transport == Transport::push ? address.device.host : address.device.text(),
                  address.stream_id.value_or(0));
  if (address.data_port != 0) name += fmt::format("&data_port={}", address.data_port);
  if (!address.group.empty()) name += "&group=" + address.group;
  if (address.configuration != c37118::FrameType::cfg2)
    name += address.configuration == c37118::FrameType::cfg1 ? "&cfg=1" : "&cfg=3";
  return name;
}

std::optional<DeviceAddress> publisher_at(std::string_view text) {
  if (text.empty()) return std::nullopt;
  try {
    DeviceAddress address = parse_address(text);
    return address.transport == Transport::sttp ? std::optional(std::move(address)) : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

DeviceAddress parse_address(std::string_view text) {
  const auto wrong = [&](const std::string& cause) {
    return Error("the device address '{}' {}", text, cause);
  };
  const auto number = [&](std::string_view name, std::string_view digits, int most, int least = 1) {
    int value = 0;
    const auto [end, failure] = std::from_chars(digits.data(), digits.data() + digits.size(), value);
    if (failure != std::errc{} || end != digits.data() + digits.size() || value < least || value > most) {
      throw wrong(fmt::format("needs a number from {} to {} as its {}", least, most, name));
    }
    return static_cast<std::uint16_t>(value);
  };

  std::string lower(text);
  std::ranges::transform(lower, lower.begin(), [](unsigned char letter) { return std::tolower(letter); });
  std::string_view rest = lower;
  const auto* scheme = std::ranges::find(schemes, take_until(rest, "://"));
  if (scheme == schemes.end()) throw wrong("must begin with tcp://, udp://, tcp+udp://, push:// or sttp://");

  DeviceAddress address{static_cast<Transport>(scheme - schemes.begin())};
  std::string_view place = take_until(rest, "?");
  if (place.ends_with('/')) place.remove_suffix(1);
  address.device.host = take_until(place, ":");
  if (address.device.host.empty()) throw wrong("names no host");
  if (address.transport == Transport::push && !place.empty())
    throw wrong("takes the port to listen on as ?data_port=N");
  address.device.port = !place.empty()                         ? number("port", place, 65'535)
                        : address.transport == Transport::udp  ? 4713
                        : address.transport == Transport::sttp ? sttp::default_port
                                                               : 4712;

  const bool is_sttp = address.transport == Transport::sttp;
  const bool has_datagrams = address.transport != Transport::tcp && !is_sttp;
  while (!rest.empty()) {
    std::string_view value = take_until(rest, "&");
    const std::string_view name = take_until(value, "=");
    if (name == "id" && !is_sttp) {
      address.stream_id = number(name, value, 65'535, 0);
    } else if (name == "pmu") {
      address.pmu_id = number(name, value, 65'535, 0);
    } else if (name == "cfg" && !is_sttp) {
      using c37118::FrameType;
      address.configuration =
          std::array{FrameType::cfg1, FrameType::cfg2, FrameType::cfg3}[number(name, value, 3) - 1];
    } else if (name == "data_port" && has_datagrams) {
      address.data_port = number(name, value, 65'535);
    } else if (name == "group" && has_datagrams) {
      address.group = value;
      if (!is_multicast_group(address.group)) throw wrong("needs a group from 224.0.0.0 to 239.255.255.255");
    } else if (name == "device" && is_sttp) {
      address.acronym = value;
      if (value.empty()) throw wrong("needs an acronym as its device");
    } else if (name == "partner" && is_sttp) {
      address.partner = value;
      if (!is_partner_name(value)) throw wrong("needs a name of letters, digits, - and _ as its partner");
    } else {
      throw wrong(fmt::format("has an option '{}' that {}:// doesn't take", name, *scheme));
    }
  }
  if (address.transport == Transport::tcp_udp && address.data_port == 0) throw wrong("needs ?data_port=N");
  if (address.transport == Transport::udp && !address.group.empty() && address.data_port == 0)
    throw wrong("needs the group's port as data_port=N");
  return address;
}

}  // namespace meridian::devices
