#pragma once

#include "archive/block.hpp"
#include "site/site.hpp"

namespace meridian::archive {

// The first eight bytes of the SHA-256 of these.
std::uint64_t print_of(const auto&... values) {
  Bytes bytes;
  Writer{bytes}(values...);
  return fingerprint_of(bytes).high;
}

// By first slot, from 0, each model that frames are decoded by. Switches and taps make no new one.
std::map<Slot, Digest> models_of(const site::Site& site);

// All in a site that frames are judged by. A change to it alters the prints of only the slots that it
// reaches, so one that holds from now on leaves every summary current.
class Basis {
 public:
  explicit Basis(const site::Site& site);

  // Its models, the keys that have been ended, and how it reads the times of old frames.
  [[nodiscard]] std::uint64_t of_readings(SlotRange range) const { return print_in(readings_, range); }
  // Its keys. A new one, which may hold from any time, matters only where frames have been refused.
  [[nodiscard]] std::uint64_t of_refusals(SlotRange range) const { return print_in(refusals_, range); }
  // A ban reaches every slot, but matters only where frames have been left out. It is 0 with no ban.
  [[nodiscard]] std::uint64_t of_bans() const;
  // One for each concentrator that there is or has been.
  [[nodiscard]] const std::vector<std::uint64_t>& prints_of_banned() const { return banned_; }
  [[nodiscard]] const std::vector<std::uint64_t>& prints_of_trusted() const { return trusted_; }

 private:
  using Steps = std::map<Slot, std::uint64_t>;  // The sum of the prints of all that has begun by that slot.

  static std::uint64_t print_in(const Steps& steps, SlotRange range);

  Steps readings_{{0, 0}}, refusals_{{0, 1}};
  std::vector<std::uint64_t> banned_, trusted_;
};

}  // namespace meridian::archive
