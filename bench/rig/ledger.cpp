#include "rig/ledger.hpp"

#include <xxhash.h>

#include <algorithm>

#include "archive/reader/reader.hpp"

namespace meridian::bench {
namespace {

using simulation::Happening;

std::uint64_t hash_of(ByteView frame, ByteView proof) {
  return XXH3_64bits_withSeed(frame.data(), frame.size(), XXH3_64bits(proof.data(), proof.size()));
}

bool is_audited(std::uint8_t marks) { return (marks & (Ledger::saved | Ledger::forged)) == Ledger::saved; }

}  // namespace

class Ledger::Clerk final : public simulation::Witness {
 public:
  explicit Clerk(Ledger& ledger) : ledger_(ledger) {}

  std::uint64_t identify(ByteView frame, ByteView proof) override {
    return ledger_.auditing_ ? hash_of(frame, proof) : 0;
  }

  void see(const simulation::Sighting& sighting) override {
    const auto place = ledger_.place_of(ledger_.model_->find_station(sighting.station), sighting.slot);
    if (!place) return;
    std::atomic<std::uint8_t>& marks = ledger_.marks_[*place];
    const std::uint8_t before = marks.load(std::memory_order_relaxed);
    const std::uint8_t mark = mark_for(sighting);
    const std::uint8_t after = before | mark | ((before & mark & sent_once) != 0 ? sent_twice : 0);
    marks.store(after, std::memory_order_relaxed);
    if (ledger_.auditing_ && is_audited(after) && !is_audited(before)) {
      ledger_.saved_hash_sums_[sighting.slot - ledger_.first_] += sighting.content;
    }
  }

 private:
  [[nodiscard]] std::uint8_t mark_for(const simulation::Sighting& sighting) const {
    const site::Settings& settings = ledger_.settings_;
    switch (sighting.what) {
      case Happening::made_honest:
        return genuine;
      case Happening::made_faulty:
        return genuine | faulty;
      case Happening::made_forged:
        // An exact copy of a frame from long ago changes nothing about that slot.
        return sighting.time - settings.rate.time_of(sighting.slot) < settings.deadline ? forged : 0;
      case Happening::sent:
      case Happening::resent: {
        const bool in_time = sighting.time <= settings.rate.time_of(sighting.slot) + settings.wait;
        const bool plain_device = sighting.concentrator == 0;
        const bool works = !ledger_.broken_[sighting.concentrator];
        return (in_time && works ? on_time : 0) | (plain_device ? saved : 0) |
               (works && sighting.what == Happening::sent ? sent_once : 0);
      }
      case Happening::saved:
        return saved;
      default:
        return 0;
    }
  }

  Ledger& ledger_;
};

Ledger::Ledger(const site::Site& site, Instant from, Duration span, bool auditing)
    : auditing_(auditing),
      model_(site.models.front().model),
      settings_(site.settings),
      first_(settings_.rate.nearest(from)),
      saved_hash_sums_(settings_.rate.slots_in(span)),
      marks_(saved_hash_sums_.size() * model_->stations.size()),
      broken_(std::numeric_limits<NodeId>::max() + 1),
      outages_(site) {}

void Ledger::set_working(NodeId concentrator, bool working, Instant now) {
  broken_.at(concentrator) = !working;
  working ? outages_.end(concentrator, now) : outages_.begin(concentrator, now);
}

std::unique_ptr<simulation::Witness> Ledger::make_witness() { return std::make_unique<Clerk>(*this); }

std::optional<std::size_t> Ledger::place_of(grid::StationIndex station, Slot slot) const {
  const Slot index = slot - first_;
  if (station < 0 || index < 0 || index >= std::ssize(saved_hash_sums_)) return std::nullopt;
  return index * model_->stations.size() + station;
}

std::uint8_t Ledger::marks(grid::StationIndex station, Slot slot) const {
  const auto place = place_of(station, slot);
  return place ? marks_[*place].load(std::memory_order_relaxed) : 0;
}

Ledger::Audit Ledger::audit(const site::SitePtr& site, Slot from, Slot until) const {
  MERIDIAN_CHECK(auditing_);
  Audit audit;
  std::uint64_t found = 0;
  std::vector<std::uint64_t> hash_sums(until - from);
  const auto read_block = [&](const archive::Block& block) {
    const grid::StationIndex station = model_->find_station(static_cast<StationId>(block.key().stream));
    for (std::size_t i = block.lower_bound(from); i < block.lower_bound(until); ++i) {
      const archive::Item item = block[i];
      if (!is_audited(marks(station, item.slot))) continue;
      ++(i > 0 && block.slot_at(i - 1) == item.slot ? audit.doubled : found);
      hash_sums[item.slot - from] += hash_of(item.body, item.proof);
    }
  };
  archive::ArchiveReader reader(site, archive::dial_with(site, site::user_credential(*site)));
  audit.doubts =
      reader.read_frames({from, until}, {}, [&](auto blocks) { std::ranges::for_each(blocks, read_block); })
          .doubts;

  for (Slot slot = from; slot < until; ++slot) {
    for (grid::StationIndex station = 0; station < std::ssize(model_->stations); ++station) {
      audit.acknowledged += is_audited(marks(station, slot)) ? 1 : 0;
    }
    audit.slots_altered += hash_sums[slot - from] != saved_hash_sums_.at(slot - first_) ? 1 : 0;
  }
  audit.missing = audit.acknowledged - std::min(found, audit.acknowledged);
  audit.doubled += found - std::min(found, audit.acknowledged);
  return audit;
}

}  // namespace meridian::bench
