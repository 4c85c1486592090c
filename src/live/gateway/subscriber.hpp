#pragma once

#include "client/joiner.hpp"
#include "gateway/cursor.hpp"
#include "gateway/outlet.hpp"

namespace meridian::gateway {

class Subscriber;

// What a gateway has to give.
struct Holdings {
  site::SitePtr site;
  std::string gateway_name;
  Catalogues catalogues;
  std::map<CellId, Sequencer> sequences;  // They must outlive the subscribers' feeds.
  // Protocol 1's newest deliveries of several whole cells, which take too long to join for each subscriber.
  std::map<std::pair<Slot, FeedPlanPtr>, SharedBytes> joined;
  // By cell, and for cell 0 all: the subscribers whom its news may concern, in the order in which they came.
  // They enter themselves, even while a list is being walked, and leave only at a message or their end.
  std::map<CellId, std::map<std::uint64_t, Subscriber*>> takers;
  std::uint64_t subscribers_seen = 0;
};

// One link's subscription, in either protocol: what it wants, what it has been told of models, and a cursor
// for each of its cells.
class Subscriber final : private Cursor::Sink {
 public:
  Subscriber(Outlet outlet, Holdings& holdings) : outlet_(std::move(outlet)), holdings_(holdings) {}
  Subscriber(const Subscriber&) = delete;
  Subscriber& operator=(const Subscriber&) = delete;
  ~Subscriber() override { leave_takers(); }

  [[nodiscard]] Outlet& outlet() { return outlet_; }
  [[nodiscard]] bool is_running() const { return running_; }
  [[nodiscard]] bool has_plan() const { return current_ != nullptr; }
  [[nodiscard]] bool takes_corrections() const { return current_ && want_.filter.corrections; }
  // What it took to make and send its plan, for Admissions.
  [[nodiscard]] std::size_t plan_cost_bytes() const;
  // Whether news of this cell may concern it. Cell 0 stands for all.
  [[nodiscard]] bool takes(CellId cell) const {
    return current_ && (cell == 0 || current_->cells.contains(cell) || cursors_.contains(cell));
  }
  // Those that hold its buses, soon will, or did so lately that they may still correct them. Also a
  // standby's.
  [[nodiscard]] std::vector<CellId> cells();
  // Marks the chunks that must be decoded here for its estimates of a cell, and says whether there are any.
  bool note_decoding(CellId cell, std::vector<bool>& chunks) const;

  // Any message from the subscriber. If its filter can't be served, the feed stops and a Refusal is sent.
  // Throws Malformed.
  void on_message(ByteView message);

  // Each sends what the link has room for, and returns whether that was everything. Cell 0 stands for all.
  bool send_first_records(CellId cell = 0, Slot until_slot = std::numeric_limits<Slot>::max());
  bool send_corrections();
  // If it takes previews and is keeping up.
  void send_preview(const Publication& proposal);
  // Tells a standby of the newest slot that it could have now.
  void send_progress();
  void note_holding(CellId cell, Slot slot);
  // On an idle link, sends ahead what would otherwise delay the first estimate that needs it.
  void prepare_for(const CataloguePtr& coming, const CataloguePtr& present);

 private:
  using Terms = wire::WantOnTerms::Terms;

  struct Known {
    CataloguePtr catalogue;
    FeedPlanPtr plan;
    std::map<CellId, NameSet> names_sent;
    // What a wire::PieceAgainst may be coded against, the newest first. The subscriber holds the same.
    std::map<CellId, std::deque<PublicationPtr>> bases;
  };

  [[nodiscard]] bool has_room() const override;
  const char* reason_to_shed(Slot slot, Slot newest) override;
  bool send(const Publication& estimate, wire::Mark mark) override;
  void send_skip(CellId cell, Slot slot, Slot until_slot, const char* reason) override;
  [[nodiscard]] bool is_idle() const override;
  void report_missed(const wire::MissedVersions& missed) override;

  bool adopt(wire::Want want);
  void start(const wire::Start& request);
  bool refuse(std::string reason);
  // Enters it among those cells' takers, or sends it elsewhere if this gateway lacks one.
  void need(std::span<const CellId> cells);
  void leave_takers();
  [[nodiscard]] bool is_a_stripe() const { return terms_.stripe != wire::WantOnTerms::all_cells; }
  [[nodiscard]] bool carries(CellId cell) const;  // False for the cells of other stripes.
  void send_wanted_cells(const Known& known);
  // Then a write for each cell, and another for its preview, would be most of what it costs.
  [[nodiscard]] bool takes_many_cells() const { return current_->cells.size() > 4; }
  Known& introduce(const CataloguePtr& catalogue);
  // By the site's model, for a slot that no estimate speaks for.
  FeedPlanPtr plan_at(Slot slot);
  void keep(CellId cell);
  [[nodiscard]] bool had_other_cells_before(Slot slot, Slot span) const;
  void follow(const FeedPlanPtr& plan, Slot slot);
  void note_former_cells(const FeedPlan& plan, Slot slot);
  void give_up_former_cells();
  void tell_of_model(CellId cell, Slot slot, const Known& known);
  [[nodiscard]] std::vector<std::uint32_t> versions_in_a_new_cell(CellId cell,
                                                                  const wire::Start::Place& former,
                                                                  Slot until);
  void add_cursors(const FeedPlan& plan, Slot slot);
  void send_names(Known& known, const Publication& estimate);
  // Throws Malformed.
  void send_piece(Known& known, const Publication& estimate, wire::Mark mark, bool as_preview);
  void send_marked(SharedBytes message, wire::Mark mark);
  void send_bus_list(const FeedPlanPtr& plan);
  bool send_news_of(CellId cell, Slot until_slot);
  bool send_oldest_first(Slot until_slot);
  bool send_from_one_cell(Slot until_slot);
  bool send_joined_records(Slot until_slot);
  // Of its slowest cell; or of any that hasn't got past `floor`.
  [[nodiscard]] Slot released_until(Slot floor) const;

  Outlet outlet_;
  Holdings& holdings_;
  std::uint64_t number_ = holdings_.subscribers_seen++;
  int protocol_ = 1;
  wire::Want want_;
  std::deque<Known> known_;  // The same that the subscriber keeps.
  FeedPlanPtr current_;      // That of the newest first record; null without a filter that can be served.
  FeedPlanPtr listed_;       // That of the last bus list.
  bool running_ = false;
  bool is_behind_ = false;  // Its link had no room for some first record.
  Slot followed_slot_ = 0;  // Of the last first record that was an estimate, since it last started.
  std::map<CellId, Cursor> cursors_;
  std::list<Cursor> replaced_;  // Retired ones of protocol 1, whose cell has had the buses again since.
  std::map<CellId, Digest>
      passed_over_;                 // The model of each cell's last estimate, if it had none of the buses.
  std::map<CellId, Slot> left_at_;  // Cells that had its buses, and may still correct them.
  std::map<CellId, Slot> kept_until_;
  std::set<Slot> told_missed_;  // In protocol 1, which can't name them.
  Terms terms_;
  std::map<std::pair<Slot, CellId>, Digest> previewed_;
  Slot completed_until_ = 0;  // If it takes many cells.
  Slot reported_ = 0;
  Slot attends_until_ = 0;
  Slot reported_holding_ = 0;
  // Protocol 1 has one order, so only one cursor sends first records, and it last changed at this slot.
  CellId serving_ = 1;
  Slot changed_cell_at_ = 0;
  // Protocol 1 knows nothing of cells, so several are joined here, in place of cursors.
  Slot next_joined_ = 0;
  client::Joiner joiner_;
};

}  // namespace meridian::gateway
