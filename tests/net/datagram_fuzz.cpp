// A sealed datagram opens only as it was sent, at most once, and always if it is recent.

#include <set>

#include "net/datagrams.hpp"
#include "net/linked_pair.hpp"
#include "support/fuzzing.hpp"

using namespace meridian;
using net::DatagramSeal;

namespace {

constexpr std::size_t window = 64;

Bytes message_at(std::size_t index) { return Bytes(index % 40, index % 256); }

// All that is ever sealed under these keys, since the fuzzer picks sound datagrams up from comparisons.
std::vector<Bytes> datagrams(400);

DatagramSeal make_receiver() {
  net::Loop loop;
  const meridian::testing::Credentials credentials;
  const meridian::testing::LinkedPair pair(loop, credentials.tls(Role::station, "7"));
  DatagramSeal sender({loop, pair.dialled, {}, {}}, DatagramSeal::Side::dialer);
  for (std::size_t index = 0; index < datagrams.size(); ++index)
    sender.seal(message_at(index), datagrams[index]);
  return {{loop, pair.accepted, {}, {}}, DatagramSeal::Side::listener};
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const DatagramSeal fresh = make_receiver();
  DatagramSeal receiver = fresh;
  FuzzedDataProvider input(data, size);
  std::set<std::size_t> opened;
  Bytes buffer;
  while (input.remaining_bytes() > 0) {
    const Bytes& sound = datagrams[input.ConsumeIntegral<std::uint16_t>() % datagrams.size()];
    const Bytes arrived = input.ConsumeBool() ? meridian::testing::take_bytes(input, 80)
                                              : meridian::testing::bend(sound, input);
    const std::size_t index = std::ranges::find(datagrams, arrived) - datagrams.begin();
    const bool due = index < datagrams.size() && !opened.contains(index) &&
                     (opened.empty() || index + window > *opened.rbegin());
    const auto message = receiver.open(arrived, buffer);
    MERIDIAN_CHECK(message.has_value() == due);
    if (!message) continue;
    MERIDIAN_CHECK(std::ranges::equal(*message, message_at(index)));
    opened.insert(index);
  }
  return 0;
}
