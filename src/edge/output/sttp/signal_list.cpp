#include "output/sttp/signal_list.hpp"

#include "base/log.hpp"

namespace meridian::output {

std::vector<std::uint32_t> SignalList::set(sttp::Device device) {
  device.id = sttp::guid_named(site_name_ + device.acronym);
  std::size_t count = handles_.size();
  for (sttp::Signal& signal : device.signals) {
    signal.tag = device.acronym + signal.tag;
    signal.id = sttp::guid_named(site_name_ + signal.tag);
    count += handles_.contains(signal.id) ? 0 : 1;
  }
  if (count > sttp::signals_max) {
    log::warn("{} is left out, as a stream has room for {} signals", device.acronym, sttp::signals_max);
    return {};
  }
  std::vector<std::uint32_t> handles;
  for (sttp::Signal& signal : device.signals) {
    signal.handle = handles_.try_emplace(signal.id, handles_.size()).first->second;
    handles.push_back(signal.handle);
  }
  const auto [place, is_new] = places_.try_emplace(device.acronym, devices_.size());
  if (is_new || *devices_[place->second] != device) {
    devices_.resize(places_.size());
    devices_[place->second] = std::make_shared<const sttp::Device>(std::move(device));
    published_.reset();
  }
  return handles;
}

const sttp::MetadataPtr& SignalList::metadata() {
  if (!published_) published_ = std::make_shared<const sttp::Metadata>(devices_);
  return published_;
}

}  // namespace meridian::output
