#include <gtest/gtest.h>

#include "site/gateway_list.hpp"
#include "site/small_site.hpp"

namespace meridian::site {
namespace {

using namespace meridian::testing;
using std::chrono::days;

GrantToken token_of_ana() { return {"ana", Role::viewer, sha256(as_bytes("secret"))}; }

TEST(Credentials, ARemovalVoidsARenewalThatDidntKnowOfItInEitherOrder) {
  const NoteCertificate renewal{{Role::viewer, "ana", "NEW"}, test_time + 1h};
  for (const std::uint64_t renewal_sequence : {1, 2, 3, 9}) {
    const ChangePtr unaware = change_by(Role::administrator, renewal_sequence, {renewal, token_of_ana()});
    const SitePtr removed = admit_change(with_history(small_site()),
                                         change_by(Role::administrator, 2, {RemoveHolder{"ana"}}), test_time);
    EXPECT_NE(error_of([&] { admit_change(removed, unaware, test_time); }).find("has been removed"),
              std::string::npos);

    const NoteCertificate again{{Role::viewer, "ana", "AGAIN"}, test_time + 1h};
    const SitePtr added = admit_change(
        removed, change_by(Role::administrator, 4, with_removals_noted(*removed, {again})), test_time);
    const SitePtr site = apply_changes(added, {unaware}, test_time);
    EXPECT_EQ(site->revoked_serials.named, std::set<std::string>{"NEW"}) << renewal_sequence;
    EXPECT_FALSE(authenticate_token(*site, "secret")) << renewal_sequence;
  }
}

TEST(Credentials, ARestoredSiteTakesOnlyTheNodesOfItsOwnEpochAndLaterOnes) {
  constexpr std::uint32_t epoch = 0x6B000000;
  const trust::Holder authority(trust::make_authority_pem(test_time), "authority");
  const auto serial_of = [&](Role role, std::uint32_t issued_in) {
    return authority.issue(role, "one", "", test_time, 1h, issued_in).facts.identity.serial;
  };
  const RevokedSerials revoked{.on_record = std::make_shared<std::set<std::uint64_t>>(), .epoch = epoch};
  for (const std::uint32_t issued_in : {0U, epoch - 1, epoch, epoch + 1}) {
    const std::string serial = serial_of(Role::gateway, issued_in);
    EXPECT_EQ(revoked.contains(serial), issued_in < epoch) << issued_in;
    EXPECT_EQ(is_listed_as_revoked({"AB", "before-6B000000"}, serial), issued_in < epoch) << issued_in;
    EXPECT_FALSE(is_listed_as_revoked({"AB", "FF"}, serial));
    EXPECT_EQ(revoked.contains(serial_of(Role::operator_, issued_in)), issued_in != epoch) << issued_in;
  }
}

class TokenLife : public ::testing::Test {
 protected:
  void change_on_day(int day, const Action& action) {
    const Instant now = test_time + days(day);
    site = admit_change(site, change_by(Role::administrator, site->history->next_sequence(), {action}, now),
                        now);
  }
  [[nodiscard]] bool works_on_day(int day) const {
    const auto user = authenticate_token(*site, "secret");
    return user && is_in_force(*site, *user, test_time + days(day));
  }

  SitePtr site = with_history(small_site());
};

TEST_F(TokenLife, IsNinetyDaysFromItsLastGrant) {
  change_on_day(0, token_of_ana());
  EXPECT_TRUE(works_on_day(89));
  EXPECT_FALSE(works_on_day(90));
  change_on_day(100, FinishUpgrade{"0.2.x"});
  EXPECT_FALSE(works_on_day(100));
  change_on_day(100, token_of_ana());
  EXPECT_TRUE(works_on_day(189));
  EXPECT_FALSE(works_on_day(190));
}

TEST_F(TokenLife, OfAnOlderTokenBeginsWithTheUpgrade) {
  Site older = small_site();
  older.release = Release::v0_3;
  site = with_history(older);
  change_on_day(0, token_of_ana());
  EXPECT_TRUE(works_on_day(400));
  EXPECT_EQ(error_of([&] { change_on_day(400, RemoveHolder{"ana"}); }),
            "this takes `meridian upgrade` first");
  change_on_day(400, FinishUpgrade{"0.4.0"});
  EXPECT_TRUE(works_on_day(489));
  EXPECT_FALSE(works_on_day(490));
}

}  // namespace
}  // namespace meridian::site
