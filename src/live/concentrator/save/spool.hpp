#pragma once

#include <list>

#include "concentrator/save/spool_record.hpp"
#include "node/node.hpp"

namespace meridian::concentrator {

// Keeps plain devices' frames on disk until they are saved, and offers each again and again. Those devices
// can't resend. What the disk won't take stays in memory, and is offered from there.
//
// Frames are in *pages*, each one file that only grows. A page goes when all its frames are settled, so a
// restart offers some again that were saved. The stores keep one copy.
class Spool {
  struct Page;

 public:
  // A frame that has been taken out. It must be settled.
  struct Place {
    Page* page = nullptr;
    std::size_t index = 0;
  };
  enum class Answer : std::uint8_t { taken, not_yet, no_room };
  struct Taker {
    std::function<bool(StationId)> wants;
    // It may add and settle frames. The record lasts only for the call.
    std::function<Answer(const SpoolRecord&, Place)> take;
  };

  using FreeMemory = std::function<std::uint64_t()>;  // In bytes.

  // It finds what earlier processes left, and blocks for that.
  Spool(node::Host& host, FreeMemory free_memory);

  [[nodiscard]] bool is_full() const;
  [[nodiscard]] bool has_room_to_spare() const;  // Beyond what live frames may need.
  [[nodiscard]] bool is_over_half_full() const;
  void add(const SpoolRecord& record);
  Place add_taken(const SpoolRecord& record);
  // For each frame that goes straight to the stores. A damaged file may lack its configuration.
  void note_configuration(const frames::ConfigurationPtr& configuration) {
    if (lacks_configurations_) learn(configuration);
  }
  void settle(Place place);
  // The stores refused it for now. False if it is given up: they have for long, and its room is needed.
  [[nodiscard]] bool put_back(Place place);

  // Both every 50 ms or so.
  void offer(const Taker& taker);
  void tick();
  // Before the first tick, or when the host's workers have stopped. It blocks, and is false if the disk
  // fails.
  bool write_and_sync_all();

  [[nodiscard]] bool has_frames() const;
  // Whether a frame that waits has been kept from the disk for over a second.
  [[nodiscard]] bool is_behind() const;
  [[nodiscard]] std::size_t disk_bytes() const { return disk_bytes_; }

 private:
  struct Page {
    std::string name;
    int format = spool_format;
    std::optional<Bytes> content;  // Nothing while it is only on disk.
    std::size_t written_bytes = 0, synced_bytes = 0;
    SpoolConfigurations configurations;  // While it has content.
    std::vector<StationId> stations;     // Empty until it has been written or read through.
    bool is_counted = true;              // Not if an earlier process left it, and it hasn't been read.
    std::vector<bool> waits;             // By record: neither taken nor settled.
    std::size_t waiting = 0, taken = 0;
    Duration due{};         // For its next pass.
    Duration changed_at{};  // When it began, and then when its last frame was settled.
    // Since one of its frames was last settled.
    std::optional<Duration> refused_since;
    int passes = 0;
    std::optional<Duration> lacks_configurations_since;

    [[nodiscard]] bool is_settled() const { return is_counted && waiting + taken == 0; }
    [[nodiscard]] bool is_unwritten() const {
      return content && written_bytes < content->size() && !is_settled();
    }
    [[nodiscard]] bool is_unsynced() const {
      return content && synced_bytes < content->size() && !is_settled();
    }
  };
  using Pages = std::list<Page>;
  struct Chunk;
  struct Pass {
    Pages::iterator page;
    std::size_t index = 0, offset = 0;
  };

  void close_page();
  bool begin_pass(const Taker& taker);
  void end_pass();
  void load(Page& page);
  void adopt(Page& page, SpoolFile file);
  void learn(const frames::ConfigurationPtr& configuration);
  void supply_configurations(Page& page);
  void forget_content(Page& page);
  void spare_memory(Page& page);
  std::vector<Chunk> unwritten_chunks(std::size_t bytes_max);
  void write();
  void sync_and_remove();
  void on_failed_sync(Page& page);
  void look_at_memory();
  [[nodiscard]] bool is_in_use(const Page& page) const;

  node::Host& host_;
  FreeMemory free_memory_;
  std::size_t memory_room_ = 0;
  node::Worker &writing_, &syncing_, &reading_;  // Neither a write nor a read may wait for a sync.
  Pages pages_;                                  // In the order of their turns.
  Page* open_ = nullptr;
  std::optional<Pass> pass_;
  // Each station's last few, from any page or from its device. The latest is last.
  std::map<StationId, std::vector<frames::ConfigurationPtr>> known_;
  bool lacks_configurations_ = false;  // Some page has, since the start.
  std::size_t memory_bytes_ = 0, disk_bytes_ = 0, disk_room_ = SIZE_MAX;
  bool is_writing_ = false, is_syncing_ = false, is_loading_ = false;
  bool has_failed_ = false, has_failed_to_sync_ = false;  // The last write, and the last sync.
  Duration next_write_{}, next_sync_{}, next_look_at_memory_{};
  Duration sync_failed_at_ = Duration::min();
  Duration written_through_{};  // All that was added before then is in files.
};

}  // namespace meridian::concentrator
