#pragma once

#include <algorithm>
#include <random>

#include "base/time.hpp"

namespace meridian::client {

// How soon a link that brings nothing may be given up for another. Each gateway gets a quick try, since one
// may work. After that the fault is likely everyone's, and a crowd's handshakes and plans would prolong it,
// so the pause doubles. Times are of the steady clock.
class Patience {
 public:
  static constexpr Duration least = 500ms;
  static constexpr Duration most = 8s;
  static constexpr Duration search_delay_least = 80ms, search_delay_most = 1280ms;
  static constexpr Duration calm_span = 20s;  // With no link given up for this long, it starts afresh.

  [[nodiscard]] bool allows_hanging_up(Duration steady) const { return steady >= hung_up_ + pause_; }

  // How long no gateway may have news before more are dialled.
  [[nodiscard]] Duration search_delay(Duration steady) const {
    return steady - searched_in_vain_ > calm_span ? search_delay_least : search_delay_;
  }
  // A link that it already had brought the next news, so the silence was everyone's.
  void note_needless_search(Duration steady) {
    search_delay_ = std::min(4 * search_delay(steady), search_delay_most);
    searched_in_vain_ = steady;
  }

  // `spare_gateways` are those beyond the links that it holds.
  void note_hanging_up(Duration steady, std::size_t spare_gateways) {
    if (steady - hung_up_ > calm_span) {
      in_a_row_ = 0;
      limit_ = least;
    }
    hung_up_ = steady;
    if (++in_a_row_ > spare_gateways) limit_ = std::min(2 * limit_, most);
    pause_ = std::max(least, limit_ - Duration(random_() % (limit_ / 2).count()));
  }

 private:
  std::size_t in_a_row_ = 0;
  Duration limit_ = least;
  Duration search_delay_ = search_delay_least;
  Duration hung_up_{}, pause_{}, searched_in_vain_{};
  std::minstd_rand random_{std::random_device{}()};
};

}  // namespace meridian::client
