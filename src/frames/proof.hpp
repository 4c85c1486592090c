#pragma once

// A proof is a key id (16 bits, little-endian) and then an Ed25519 signature or a MAC. It covers a label, the
// station id, the key id, the SHA-256 of the station's configuration frame, and the whole data frame.

#include <variant>

#include "estimation/state.hpp"
#include "frames/station_configuration.hpp"
#include "site/secrets.hpp"

namespace meridian::frames {

class Prover {
 public:
  explicit Prover(const site::StationSecret& secret);

  // Safe on any thread. Empty for Signing::none.
  [[nodiscard]] Bytes prove(const StationConfiguration& configuration, ByteView frame) const;

 private:
  std::uint16_t key_id_;
  std::variant<std::monostate, trust::SigningKey, trust::Secret> key_;
};

// Immutable, and so safe on any thread. Make a new one when the site changes.
class Verifier {
 public:
  // Without the estimators' secret (site::estimators_secret), every MAC is a bad signature.
  Verifier(site::SitePtr site, const std::optional<site::MacSecrets>& estimators_secret);

  // Nothing if the record is proved by a key of its station that is valid at record.slot; otherwise
  // missing_signature or bad_signature. That record.slot is the frame's own is for the Decoder to check.
  [[nodiscard]] std::optional<estimation::Reason> verify(const StationConfiguration& configuration,
                                                         const wire::FrameRecord& record) const;

 private:
  site::SitePtr site_;
  std::vector<std::optional<trust::Secret>> mac_keys_;  // In the order of Site::station_keys.
};

}  // namespace meridian::frames
