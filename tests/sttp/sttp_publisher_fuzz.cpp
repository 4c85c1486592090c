#include "sttp/publisher_session.hpp"
#include "sttp/samples.hpp"
#include "support/may_refuse.hpp"

using namespace meridian;

// The input is tried as a filter of metadata, as a subscription's filter, and as a subscriber's bare bytes.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const sttp::MetadataPtr before = testing::sample_metadata(2), after = testing::sample_metadata(3);
  const std::string text(as_text({data, size}));
  sttp::PublisherSession session(before, {}, [](ByteView) {});
  const auto ask = [&](sttp::Command command, Bytes payload, const std::string& words) {
    sttp::put(payload, static_cast<std::uint32_t>(words.size()));
    Writer(payload).raw(as_bytes(words));
    send_command([&](ByteView bytes) { session.receive(bytes); }, command, payload);
  };
  testing::may_refuse([&] {
    session.receive(Bytes{0, 0, 0, 5, 6, 0x20, 0, 2, 0x42});
    if (text.starts_with("FILTER")) ask(sttp::Command::refresh_metadata, {}, text);
    ask(sttp::Command::subscribe, {2}, "filterExpression={" + text + "}");
    session.set_metadata(after, {});
    session.publish(std::array{sttp::Value{1, 2, 3, 4}, sttp::Value{5, 11, 0, NAN}});
    session.receive({data, size});
  });
  return 0;
}
