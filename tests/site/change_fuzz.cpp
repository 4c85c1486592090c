#include "site/small_site.hpp"

// The bytes as a whole record, and as an administrator's one action: admitted, and folded in unjudged.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace meridian;
  using namespace meridian::testing;
  static const site::SitePtr site = with_history(small_site());
  static const trust::Verifier authority(trust::make_authority_pem(test_time), "authority");
  const ByteView bytes(data, size);
  error_of(
      [&] { MERIDIAN_CHECK(!site::is_authentic(site::Change({bytes.begin(), bytes.end()}), authority)); });
  error_of([&] {
    const site::Action action = site::decode_action(bytes, Role::administrator);
    site::describe(action, site->settings.rate);
    const site::ChangePtr change = change_by(Role::administrator, 1, {action});
    error_of([&] { site::apply_changes(site, {change}, test_time); });
    site::admit_change(site, change, test_time);
  });
  return 0;
}
