// A sealed datagram opens only as it was sent, at most once, and always if it is recent.

#include <set>

#include "net/datagrams.hpp"
#include "net/linked_pair.hpp"
#include "support/fuzzing.hpp"

using namespace meridian;
using net::DatagramSeal;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  constexpr std::size_t window = 64;
  static const std::array<DatagramSeal, 2> fresh = [] {
    net::Loop loop;
    const meridian::testing::Credentials credentials;
    const meridian::testing::LinkedPair pair(loop, credentials.tls(Role::station, "7"));
    return std::array{DatagramSeal({loop, pair.dialled, {}, {}}, DatagramSeal::Side::dialer),
                      DatagramSeal({loop, pair.accepted, {}, {}}, DatagramSeal::Side::listener)};
  }();
  auto [sender, receiver] = fresh;

  FuzzedDataProvider input(data, size);
  std::vector<Bytes> messages, datagrams;
  std::set<std::size_t> opened;
  Bytes buffer;
  while (input.remaining_bytes() > 0 && messages.size() < 1000) {
    for (int count = input.ConsumeIntegralInRange(datagrams.empty() ? 1 : 0, 70); count > 0; --count) {
      messages.push_back(count == 1 ? meridian::testing::take_bytes(input, 40) : Bytes{});
      sender.seal(messages.back(), datagrams.emplace_back());
    }
    const Bytes arrived =
        input.ConsumeBool()
            ? meridian::testing::take_bytes(input, 80)
            : meridian::testing::bend(datagrams[input.ConsumeIntegral<std::uint16_t>() % datagrams.size()],
                                      input);
    const std::size_t index = std::ranges::find(datagrams, arrived) - datagrams.begin();
    const bool due = index < datagrams.size() && !opened.contains(index) &&
                     (opened.empty() || index + window > *opened.rbegin());
    const auto message = receiver.open(arrived, buffer);
    MERIDIAN_CHECK(message.has_value() == due);
    if (!message) continue;
    MERIDIAN_CHECK(std::ranges::equal(*message, messages[index]));
    opened.insert(index);
  }
  return 0;
}
