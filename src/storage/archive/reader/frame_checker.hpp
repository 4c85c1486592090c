#pragma once

#include <map>

#include "archive/reader/confirmations.hpp"
#include "archive/reader/stored_timing.hpp"
#include "frames/decoder.hpp"
#include "frames/proof.hpp"

namespace meridian::archive {

// Stores keep what concentrators hand them, forgeries included, so a frame is judged when it is read.
enum class Judgement : std::uint8_t {
  unsigned_station,
  verified,
  unverified,  // Its proof wasn't checked: by choice, or because it is a MAC and the secret isn't here.
  // The rest are no readings, and only a listing of raw frames shows them.
  bad_signature,
  // Or of a station that the model of its time doesn't have, or moved to a time that has a frame of its own.
  undecodable,
  repeat,    // Another frame of its time says all that it does.
  fragment,  // Stray values of an STTP device, beside the frame that has its phasors.
  unlisted,  // It came by an unlisted path, and differs from the frame of a listed one.
};
std::string_view to_string(Judgement judgement);

struct CheckedFrame {
  Item item;
  Instant time;  // Its slot's, or later for a faster device's frame between two slots.
  Judgement judgement{};
  const frames::Decoder* decoder = nullptr;
  frames::Decoded decoded;
  std::span<const Complex>
      values_pu;  // By the station's channels, unless in other units; NaN where there is none.
  // Among that time's readings, from 1. More than one is a conflict: the archive can't tell which is true.
  int copy = 0;
  int copies = 0;
  TimeRemark timing;
  frames::Doubt doubt{};  // Of its configuration, by all the copies that say the same.
  frames::Confirmation confirmation = frames::Confirmation::not_judged;  // Likewise.
  bool is_near_an_edit = false;  // As in frames::ConfigurationVerdict.
  bool may_be_outdated = false;  // Its configuration, by any of those copies.
  // Its plain device didn't list its concentrator at about that time. That may have been cut off as the
  // station moved, or be an attacker's.
  bool is_by_unlisted_path = false;

  [[nodiscard]] bool is_reading() const { return judgement < Judgement::bad_signature; }
  [[nodiscard]] bool has_unknown_configuration() const {
    return doubt != frames::Doubt::none || confirmation == frames::Confirmation::contradicted ||
           (may_be_outdated && confirmation != frames::Confirmation::confirmed);
  }
  [[nodiscard]] bool is_unconfirmed() const {
    return confirmation == frames::Confirmation::unconfirmed && !objection();
  }
  [[nodiscard]] bool is_provisional() const { return confirmation == frames::Confirmation::provisional; }
  // Why its values shouldn't be used: the frame's own word, or that of the concentrator that saw it come.
  [[nodiscard]] std::optional<estimation::Reason> objection() const {
    if (decoded.unusable) return decoded.unusable;
    if (timing.is_disputed()) return estimation::Reason::stamp_far_from_now;
    if (has_unknown_configuration()) return estimation::Reason::unknown_configuration;
    return std::nullopt;
  }
  // Empty for a plain good reading; else such as "conflict 1 of 2; clock unlocked".
  [[nodiscard]] std::string quality(bool tells_provisional = false) const;
};

enum class Proofs : std::uint8_t {
  all,
  in_conflicts,  // A slot's lone frame is taken unverified. A signature that isn't chained takes 50 us.
};

// One thread at a time.
class FrameChecker {
 public:
  // Without `confirmations` no frame is judged by its sightings.
  FrameChecker(const site::SitePtr& site, Proofs proofs, frames::Units units = frames::Units::per_unit,
               std::shared_ptr<Confirmations> confirmations = {}, Role checks_as = Role::estimator);

  // Proves the chained frames of the range for about one signature check, which spares `check_slot` one each.
  void follow_chain(Block& block, SlotRange range) const;

  // A frame that is part of another is otherwise a repeat. An estimate may have had only the part.
  void keep_parts(bool keeps) { keeps_parts_ = keeps; }

  [[nodiscard]] const frames::Verifier& verifier() const { return verifier_; }

  // Of the slot that starts at `index` in the block, the frames whose time is `past_slot` after the slot's:
  // perhaps none. Moves `index` past the slot. `model` is the model of that slot. The result lasts until the
  // next call.
  std::span<const CheckedFrame> check_slot(const Block& block, std::size_t& index,
                                           const grid::ModelPtr& model, Duration past_slot = {});
  // The next `past_slot` that has frames in the slot last checked. Only a device faster than the site has
  // one.
  [[nodiscard]] std::optional<Duration> later_in_slot() const { return later_in_slot_; }

 private:
  struct Prepared {
    grid::ModelPtr model;
    SharedBytes configuration;
    frames::Corrections corrections{};
    std::optional<frames::Decoder> decoder;  // Nothing if the configuration is missing or malformed.
    std::optional<std::pair<Window, frames::Brackets>> brackets;
    std::vector<NodeId> listed_paths;  // Those of the model that frames have come by.
  };

  const frames::Decoder* find_decoder(const Block& block, const wire::FrameRecord& record,
                                      const grid::ModelPtr& model);

  frames::ConfigurationVerdict confirm(const Block& block, const CheckedFrame& frame);

  bool is_by_unlisted_path(const Block& block, const Item& item, const grid::Station& station);

  [[nodiscard]] Duration past_slot_of(const wire::FrameRecord& record, const frames::Decoder* decoder) const;

  [[nodiscard]] Slot stamped_slot_of(const wire::FrameRecord& record, const frames::Decoder& decoder) const;

  site::SitePtr site_;
  // The last asked for, before a slot and after it.
  std::array<std::pair<Slot, grid::ModelPtr>, 2> nearby_models_;
  SlotRate rate_;
  StoredTiming timing_;
  Slot first_release_until_;
  Proofs proofs_;
  bool keeps_parts_ = false;
  frames::Units units_;
  frames::Verifier verifier_;
  std::shared_ptr<Confirmations> confirmations_;
  std::map<std::pair<Stream, wire::ConfigTag>, Prepared> prepared_;
  std::vector<CheckedFrame> frames_;
  std::vector<Complex> values_;
  std::optional<Duration> later_in_slot_;
};

// Null if it is missing or malformed: a concentrator can store any bytes as a configuration.
frames::ConfigurationPtr parse_stored(const Block& block, wire::ConfigTag tag);

// The model of each slot of one window, looked up once.
class WindowModels {
 public:
  WindowModels(const site::Site& site, Window window);
  [[nodiscard]] const grid::ModelPtr& at(Slot slot) const { return models_[slot % window_slots]; }

 private:
  std::vector<grid::ModelPtr> models_;
};

// The leading blocks that share a window. It takes them off `blocks`.
std::span<const Block> take_window(std::span<const Block>& blocks);

}  // namespace meridian::archive
