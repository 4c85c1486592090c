// Feeds a working replica and a gateway's learner any series of messages, and a replica any ledger file.

#include "agreement/replicas.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace meridian;
  // Starting five replicas takes far longer than one input, so they serve for a while.
  static std::optional<agreement::Replicas> replicas;
  static int uses = 0;
  if (uses++ % 100 == 0) replicas.emplace();
  agreement::Replicas& five = *replicas;
  five.gateway->disk().restore({{"ledger", Bytes(data, data + size)}});
  agreement::LedgerFile(five.gateway->disk()).load();

  try {
    five.offer(1, five.key_of(0), "a backup's value", 3);
    for (Reader reader({data, size}); !reader.done();) {
      const auto choice = reader.read<std::uint8_t>();
      const ByteView message =
          reader.raw(std::min<std::size_t>(reader.read<std::uint8_t>(), reader.rest().size()));
      const Role role =
          std::array{Role::estimator, Role::estimator, Role::gateway, Role::operator_}[choice >> 3 & 3];
      world::SimulatedHost& host = (choice & 0x20) != 0 ? *five.gateway : *five.hosts[1];
      host.node().on_message(host.now(), {role, choice & 7U}, message);
      five.world.run_for((choice >> 6) * 2ms);
    }
  } catch (const Malformed&) {  // NOLINT(bugprone-empty-catch): that is the refusal.
  }
  return 0;
}
