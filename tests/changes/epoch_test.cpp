#include "site/history/epoch.hpp"

#include <gtest/gtest.h>

#include "site/history/history.hpp"
#include "site/small_site.hpp"

namespace meridian::site {
namespace {

using namespace meridian::testing;

// Ana has a certificate and the board a token. Both are in the backup, and were removed after it.
class Epoch : public ::testing::Test {
 protected:
  SitePtr restored(std::vector<Action> lists, const std::vector<Action>& afterwards = {}) const {
    lists.insert(lists.begin(), {BeginEpoch{test_time}, KeepChanges{{print_of(grants_->id)}}});
    std::vector changes{grants_, removals_, change_by(Role::administrator, first_, lists)};
    if (!afterwards.empty()) changes.push_back(change_by(Role::administrator, first_ + 1, afterwards));
    return apply_changes(std::make_shared<Site>(small_site()), changes, test_time);
  }
  [[nodiscard]] std::pair<bool, bool> who_gets_in(const SitePtr& site) const {
    return {is_in_force(*site, ana_, test_time), authenticate_token(*site, "board's").has_value()};
  }

  const std::uint64_t first_ = std::uint64_t{7} << 32;
  const Identity ana_{Role::operator_, "ana", "ANA"};
  const ChangePtr grants_ = change_by(Role::administrator, 1,
                                      {NoteCertificate{ana_, test_time + 1h},
                                       GrantToken{"board", Role::viewer, sha256(as_bytes("board's"))}});
  const ChangePtr removals_ =
      change_by(Role::administrator, 2, {RevokeCertificate{ana_}, RevokeToken{"board"}});
};

TEST_F(Epoch, SuspendsUsersUntilTheyAreReadmittedAndNoRepeatedRemovalIsUndone) {
  const std::vector<Action> lists{KeepCertificates{{{print_of_serial("NODE")}}},
                                  SuspendCertificates{{{print_of_serial("ANA")}}}};
  EXPECT_EQ(who_gets_in(restored(lists)), std::pair(false, false));
  EXPECT_FALSE(is_revoked(*restored(lists), "ANA"));
  EXPECT_EQ(who_gets_in(restored(lists, {Readmit{}})), std::pair(true, true));
  EXPECT_EQ(who_gets_in(restored(lists, {RemoveHolder{"ana"}, Readmit{}})), std::pair(false, true));
  EXPECT_EQ(who_gets_in(restored(lists, {RemoveHolder{"board"}, Readmit{}})), std::pair(true, false));
}

TEST_F(Epoch, OfRelease05StillHonoursTheRevocationsThatHaveTurnedUp) {
  const SitePtr site = restored({KeepCertificates{{{print_of_serial("ANA")}}}});
  EXPECT_FALSE(site->history->is_suspended);
  EXPECT_EQ(who_gets_in(site), std::pair(false, false));
}

}  // namespace
}  // namespace meridian::site
