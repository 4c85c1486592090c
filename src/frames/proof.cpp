#include "frames/proof.hpp"

#include <algorithm>

namespace meridian::frames {
namespace {

// Every part but the last has a fixed size, so no two different sets of parts give the same bytes.
// The view lasts until this thread's next call.
ByteView proved_bytes(const StationConfiguration& configuration, std::uint16_t key_id, ByteView frame) {
  thread_local Bytes bytes;
  bytes.clear();
  Writer writer(bytes);
  writer.raw(as_bytes("meridian frame 1"));
  writer(configuration.station, key_id, configuration.hash);
  writer.raw(frame);
  return bytes;
}

}  // namespace

Prover::Prover(const site::StationSecret& secret) : key_id_(secret.key_id) {
  if (secret.signing == grid::Signing::ed25519) key_ = trust::SigningKey(secret.secret);
  if (secret.signing == grid::Signing::mac) key_ = secret.secret;
}

Bytes Prover::prove(const StationConfiguration& configuration, ByteView frame) const {
  Bytes proof;
  if (std::holds_alternative<std::monostate>(key_)) return proof;
  proof.reserve(sizeof key_id_ + sizeof(trust::Signature));
  Writer writer(proof);
  writer(key_id_);
  const ByteView message = proved_bytes(configuration, key_id_, frame);
  if (const auto* key = std::get_if<trust::SigningKey>(&key_)) {
    writer.raw(key->sign(message));
  } else {
    writer.raw(trust::compute_mac(std::get<trust::Secret>(key_), message));
  }
  return proof;
}

Verifier::Verifier(site::SitePtr site, const std::optional<site::MacSecrets>& estimators_secret)
    : site_(std::move(site)) {
  for (const site::StationKey& key : site_->station_keys) {
    mac_keys_.push_back(estimators_secret && key.public_key.empty()
                            ? estimators_secret->key_for(key.station, key.key_id)
                            : std::nullopt);
  }
}

std::optional<estimation::Reason> Verifier::verify(const StationConfiguration& configuration,
                                                   const wire::FrameRecord& record) const {
  using estimation::Reason;
  if (record.proof.empty()) return Reason::missing_signature;
  if (record.proof.size() < sizeof(std::uint16_t) || configuration.station != record.station) {
    return Reason::bad_signature;
  }
  Reader proof(record.proof);
  const std::pair name{record.station, proof.read<std::uint16_t>()};
  const auto name_of = [](const site::StationKey& key) { return std::pair{key.station, key.key_id}; };
  const auto& keys = site_->station_keys;
  const auto key = std::ranges::lower_bound(keys, name, {}, name_of);
  if (key == keys.end() || name_of(*key) != name || record.slot < key->from_slot ||
      record.slot >= key->until_slot) {
    return Reason::bad_signature;
  }
  const ByteView message = proved_bytes(configuration, key->key_id, record.frame);
  const auto& mac_key = mac_keys_[key - keys.begin()];
  const bool good = key->public_key.empty() ? mac_key && trust::verify_mac(*mac_key, message, proof.rest())
                                            : trust::verify_signature(key->public_key, message, proof.rest());
  return good ? std::nullopt : std::optional{Reason::bad_signature};
}

}  // namespace meridian::frames
