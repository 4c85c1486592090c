#include "archive/writer/store_witness.hpp"

#include "base/disk.hpp"
#include "base/log.hpp"

namespace meridian::archive {
namespace {

const char* const sightings_file = "stores";
constexpr std::uint8_t sightings_format = 2;
constexpr Duration between_savings = 30s;  // Its votes' syncs share the disk.

struct Kept {
  std::uint8_t format = sightings_format;
  std::vector<Sighting> sightings;
  Digest digest{};  // Of the list.
  MERIDIAN_FIELDS(format, sightings, digest)
};

Digest digest_of(const std::vector<Sighting>& sightings) { return sha256(encode(sightings)); }

// Nothing if the file can't be read.
std::optional<std::vector<Sighting>> read_sightings(Disk& disk) {
  try {
    const std::optional<Bytes> file = disk.read_whole(sightings_file);
    const Kept kept = file ? decode<Kept>(*file) : Kept{};
    if (kept.format == sightings_format && kept.digest == digest_of(kept.sightings)) return kept.sightings;
  } catch (const DiskError& error) {
    log::warn("{}", error.what());
    return std::nullopt;
  } catch (const Error& error) {
    log::warn("the file {} is damaged: {}", sightings_file, error.what());
  }
  return std::vector<Sighting>{};
}

void save(Disk& disk, const std::vector<Sighting>& sightings) {
  try {
    disk.replace_whole(sightings_file, encode(Kept{sightings_format, sightings, digest_of(sightings)}));
  } catch (const DiskError& error) {
    log::warn("{}", error.what());
  }
}

}  // namespace

StoreWitness::StoreWitness(node::Host& host, const site::SitePtr& site)
    : host_(host), site_(site), worker_(host.make_worker("witness", 1, node::Priority::normal)) {
  load();
}

void StoreWitness::load() {
  const auto loaded = std::make_shared<std::optional<std::vector<Sighting>>>();
  worker_.submit([loaded, &disk = host_.disk()] { *loaded = read_sightings(disk); },
                 [this, loaded](Instant) {
                   is_busy_ = false;
                   is_loaded_ = loaded->has_value();
                   for (const Sighting& sighting : loaded->value_or(std::vector<Sighting>{}))
                     note(sightings_, sighting);
                   for (const NodeId store : linked_) tell(store);
                 });
}

void StoreWitness::on_link_up(NodeId store) {
  linked_.insert(store);
  tell(store);
}

void StoreWitness::tell(NodeId store) {
  const auto known = std::ranges::find(sightings_, store, &Sighting::store);
  if (known != sightings_.end()) host_.send({Role::store, store}, *known);
}

void StoreWitness::on_sighting(NodeId store, const Sighting& sighting) {
  if (sighting.store != store) throw Malformed("a store tells of another's disk");
  has_new_store_ |= note(sightings_, sighting);
  if (is_busy_ || (!has_new_store_ && host_.steady_time() < next_saving_)) return;
  is_busy_ = true;
  has_new_store_ = false;
  next_saving_ = host_.steady_time() + between_savings;
  if (!is_loaded_) return load();
  worker_.submit([&disk = host_.disk(), sightings = sightings_] { save(disk, sightings); },
                 [this](Instant) { is_busy_ = false; });
}

}  // namespace meridian::archive
