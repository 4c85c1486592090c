#pragma once

#include "agreement/learner.hpp"
#include "gateway/catalogue.hpp"
#include "wire/differences.hpp"

namespace meridian::gateway {

// One cell's estimate, in the forms that subscribers take. It decodes only the chunks that somebody
// needs as plain rows, and each once. Its methods throw Malformed for one that can't be decoded.
class Publication : public std::enable_shared_from_this<Publication> {
 public:
  // `record` is the decision's, without buses, and `catalogue` that of its model. Throws Malformed.
  Publication(const agreement::Decision& decision, wire::EstimateRecord record, CataloguePtr catalogue,
              site::SitePtr site, wire::Mark mark);

  [[nodiscard]] Slot slot() const { return record_.slot; }
  [[nodiscard]] std::uint32_t version() const { return record_.version; }
  [[nodiscard]] CellId cell() const { return record_.cell; }
  [[nodiscard]] const Digest& digest() const { return digest_; }
  [[nodiscard]] wire::Mark mark() const { return mark_; }
  [[nodiscard]] const std::array<std::uint32_t, 5>& counts() const { return record_.counts; }
  [[nodiscard]] std::span<const wire::FindingRecord> findings() const { return record_.findings; }
  // Of its findings, if it is compact. Throws Malformed.
  [[nodiscard]] const NameSet& names() const {
    read_findings();
    return names_;
  }
  [[nodiscard]] const CataloguePtr& catalogue() const { return catalogue_; }
  [[nodiscard]] bool is_compact() const { return record_.format != wire::plain_format; }

  // Decodes these chunks side by side, ahead of those who need them.
  void decode_ahead(const std::vector<bool>& chunks, const net::Loop& loop) const;

  // Frees the rows and messages that it has made. A later taker has them made again.
  void drop_forms() const;

  // These need a plan that has this cell. Subscribers who share a plan share the message.
  // A wire::Piece or a wire::Preview, if it is compact.
  [[nodiscard]] SharedBytes piece_for(const FeedPlanPtr& plan, bool as_preview = false) const;
  // The same as a wire::PieceAgainst, where `base` is compact and of the same cell and catalogue. Each
  // section is coded once against each base, for all plans. Null if too many bases have been asked for.
  [[nodiscard]] SharedBytes piece_against(const Publication& base, const FeedPlanPtr& plan,
                                          bool as_preview) const;
  [[nodiscard]] SharedBytes delivery_for(const FeedPlanPtr& plan) const;  // A wire::Delivery.
  [[nodiscard]] client::Estimate estimate_for(const FeedPlan& plan) const;

 private:
  using Messages = std::vector<std::pair<FeedPlanPtr, SharedBytes>>;
  struct Against {
    Digest base{};
    std::vector<Bytes> codes;  // By section. Empty until somebody needs it.
    Messages pieces, previews;
  };

  // Calls `visit` with the number and the form of each section that this plan's piece has, in turn.
  void for_each_section(const FeedPlan& plan, const auto& visit) const;
  void write_piece(const FeedPlan& plan, const auto& body_of, Bytes& out) const;
  void drop_numbers() const;
  [[nodiscard]] SharedBytes share(Messages& kept, const FeedPlanPtr& plan, const auto& make) const;
  [[nodiscard]] wire::BusColumns take(const FeedPlan::Cell& plan, std::size_t row_count) const;
  void read_findings() const;
  [[nodiscard]] wire::Summary summary() const;
  [[nodiscard]] const std::vector<wire::NamedFinding>& named_findings() const;

  SharedBytes bytes_;
  Digest digest_;
  CataloguePtr catalogue_;
  site::SitePtr site_;
  wire::Mark mark_;
  ByteView head_;
  mutable std::vector<wire::SectionView> sections_;
  std::size_t island_section_ = 0;  // Taps follow it. It is past the end in format 2.
  // With `tap_moved`, since a link doesn't say whether its subscriber reads tap settings.
  mutable std::vector<estimation::Finding> all_findings_;
  mutable NameSet names_;
  mutable bool has_read_findings_ = false;

  mutable wire::EstimateRecord record_;  // Its buses are filled in chunk by chunk.
  mutable std::vector<std::uint8_t> decoded_;
  mutable std::vector<wire::NamedFinding> named_findings_;
  mutable Bytes encoded_findings_;
  mutable Messages pieces_, previews_, deliveries_;
  mutable std::vector<Against> against_;
  mutable bool has_dropped_forms_ = false;
};

using PublicationPtr = std::shared_ptr<const Publication>;

}  // namespace meridian::gateway
