#pragma once

#include <list>

#include "web/rendering.hpp"

namespace meridian::web {

// The open /live requests. Those that ask alike share one rendering of each record. A client that reads
// slowly gets skips in place of what it missed.
class LiveStreams {
 public:
  static constexpr std::size_t streams_max = 1024;

  void open(const ExchangePtr& exchange, const Request& request);
  void publish(const client::Estimate& whole, const grid::ModelPtr& model);
  void publish(const client::Skipped& skipped);
  void close_if(const std::function<bool(const net::HttpExchange&)>& condition);

 private:
  struct Stream {
    ExchangePtr exchange;
    Digest model{};                   // The one whose buses it has been told.
    std::optional<Slot> missed_from;  // While its queue is full.
  };
  struct Audience {
    Rendering rendering;
    std::list<Stream> streams;
  };

  static bool has_room(Stream& stream, const Rendering& rendering, Slot slot, bool first_record);

  std::map<net::HttpFields, Audience> audiences_;
};

}  // namespace meridian::web
