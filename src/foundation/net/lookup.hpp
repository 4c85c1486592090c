#pragma once

#include <optional>

#include "net/loop.hpp"
#include "net/socket.hpp"

namespace meridian::net {

// Finds a host's address with the system's resolver, and holds up nothing else: not its loop, another name,
// or the end of the process. If the look-up is slow or fails, the name's last known address is used.
//
// It calls back once, on `loop` and never from the constructor, and may be destroyed from its callback.
class Lookup {
 public:
  using Done = std::function<void(const std::optional<Endpoint>&, const std::string& failure)>;

  Lookup(Loop& loop, Address address, Done done);
  Lookup(const Lookup&) = delete;
  Lookup& operator=(const Lookup&) = delete;
  ~Lookup();

  // Takes over what an earlier process last knew of a name. `number` may be empty.
  static void remember(const std::string& host, const std::string& number);

 private:
  class Names;

  void finish(std::optional<in_addr> host, const std::string& failure);

  Loop& loop_;
  Address address_;
  Done done_;
  std::optional<in_addr> known_;
  Timer use_known_;
  std::shared_ptr<Lookup*> alive_;  // Null once it has called back.
};

}  // namespace meridian::net
