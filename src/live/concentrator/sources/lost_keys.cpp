#include "concentrator/sources/lost_keys.hpp"

#include "base/log.hpp"

namespace meridian::concentrator {

bool LostKeys::must_wait(const site::Site& site, const frames::Verifier& verifier, Station& station,
                         const frames::StationConfiguration& configuration, const wire::LinkFrame& frame) {
  if (frame.proof.size() < sizeof(std::uint16_t)) return false;
  const auto key_id = Reader(frame.proof).read<std::uint16_t>();
  if (shown_.contains({station.id, key_id})) return false;
  const auto keys = std::ranges::equal_range(site.station_keys, station.id, {}, &site::StationKey::station);
  if (const auto key = std::ranges::find(keys, key_id, &site::StationKey::key_id); key != keys.end()) {
    // Only whose key it is matters here, and not whether that is valid at the frame's time.
    const wire::FrameRecord record{
        .station = station.id, .slot = key->from_slot, .frame = frame.frame, .proof = frame.proof};
    if (key->until_slot <= key->from_slot || verifier.lacks_key_for(record)) return false;
    if (!station.can_pay_for_extra_frame()) return true;  // So a flood costs few checks.
    if (!verifier.verify(configuration, record)) {
      shown_.emplace(station.id, key_id);
      return false;
    }
    std::ignore = station.pay_for_extra_frame(configuration);
  }
  if (warned_of_.insert(station.id).second)
    log::warn(
        "station {} signs with a key that the backup lacked, so its frames wait for `meridian key rotate`",
        station.id);
  return true;
}

}  // namespace meridian::concentrator
