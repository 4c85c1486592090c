#include "replica/turns/bases.hpp"

#include <algorithm>

namespace meridian::estimator {
namespace {

// In single precision, as two processors may round a decoded phasor's last bit differently.
Digest digest_without(std::span<const grid::StationIndex> lacked, const SlotInput& input) {
  const grid::Model& model = *input.model;
  const estimation::Readings& readings = input.readings;
  const auto counts = [&](grid::StationIndex station) {
    return !std::ranges::binary_search(lacked, station);
  };
  std::vector<float> numbers;
  numbers.reserve(2 * model.channels.size() + 3 * model.stations.size() + model.breakers.size());
  const auto add = [&](double number) {
    numbers.push_back(std::isnan(number) ? std::numeric_limits<float>::quiet_NaN()
                                         : static_cast<float>(number));
  };
  for (grid::StationIndex index = 0; index < std::ssize(model.stations); ++index) {
    if (!counts(index)) continue;
    const grid::Station& station = model.stations[index];
    add(readings.stations[index].unusable ? 0 : 1);
    add(input.frequencies[index].hz);
    add(input.frequencies[index].hz_per_s);
    for (const Complex value :
         std::span(readings.values_pu).subspan(station.first_channel, station.channel_count)) {
      add(value.real());
      add(value.imag());
    }
  }
  for (std::size_t index = 0; index < model.breakers.size(); ++index) {
    if (counts(model.breakers[index].station)) add(static_cast<int>(readings.breakers[index]));
  }
  return sha256({reinterpret_cast<const std::uint8_t*>(numbers.data()), numbers.size() * sizeof(float)});
}

}  // namespace

void Bases::announce(agreement::Key key, const SlotInput& input) const {
  if (!input.readings.rivals.empty()) return;  // Only its author can correct such a version.
  agreement::Basis basis{key};
  bool more_may_come = false;
  for (grid::StationIndex index = 0; index < std::ssize(input.readings.stations); ++index) {
    const std::optional<estimation::Reason> unusable = input.readings.stations[index].unusable;
    if (unusable) basis.lacked.push_back(index);
    more_may_come |= unusable && unusable != estimation::Reason::not_due;
  }
  if (!more_may_come) return;
  basis.digest = digest_without(basis.lacked, input);
  const Bytes message = encode(basis);
  for (agreement::Seat seat = 0; seat < agreement::replica_count; ++seat) {
    if (seat != member_.peers().self()) host_.send(member_.seats().peer(seat), ByteView(message));
  }
}

void Bases::on_basis(agreement::Seat from, agreement::Basis basis) {
  agreement::check_key(basis.key);
  if (!std::ranges::is_sorted(basis.lacked)) throw Malformed("a version's stations are out of order");
  const auto found = slots_.find(basis.key.slot);
  if (found == slots_.end()) return;
  OpenSlot& open = found->second;
  const auto [known, is_new] = open.bases.try_emplace({basis.key.version, from}, basis);
  // After a clock step it may gather a slot afresh, and we can't tell which of its values is decided.
  if (!is_new && known->second != basis) known->second.digest = {};
  open.revision_examined = -1;
}

bool Bases::has_the_authors_frames(OpenSlot& open) const {
  const auto found = open.bases.find({open.decided.version, open.decided.author});
  return found != open.bases.end() &&
         found->second.digest == digest_without(found->second.lacked, *open.readings->snapshot());
}

}  // namespace meridian::estimator
