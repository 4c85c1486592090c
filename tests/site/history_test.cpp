#include <gtest/gtest.h>
#include <zstd.h>

#include <random>

#include "grid/model_codec.hpp"
#include "site/config_file.hpp"
#include "site/small_site.hpp"
#include "support/files.hpp"

namespace meridian::site {
namespace {

using namespace meridian::testing;

class Changes : public ::testing::Test {
 protected:
  std::string refusal(const ChangePtr& change) const {
    return error_of([&] { admit_change(site, change, test_time); });
  }
  void admit(const std::vector<Action>& actions) {
    site = admit_change(site, change_by(Role::administrator, site->history->next_sequence(), actions),
                        test_time);
  }
  [[nodiscard]] bool closed_at(Slot slot, grid::BranchIndex branch) const {
    return site->model_at(slot)->network.branches[branch].in_service;
  }
  [[nodiscard]] NodeSpec new_gateway(const std::string& name) const {
    const auto id = static_cast<NodeId>(site->history->last_node_id + 1);
    return {id,
            name,
            Role::gateway,
            name,
            "main",
            "127.0.0.1",
            static_cast<std::uint16_t>(3000 + id),
            static_cast<std::uint16_t>(4000 + id)};
  }

  SitePtr site = with_history(small_site());
  const Slot now = site->settings.rate.nearest(test_time);
};

TEST_F(Changes, AModelThatWasStoredInTwoFramesKeepsItsHash) {
  grid::Model ranged = *site->models.front().model;
  ranged.network.buses.front().shunt_range_pu = {0, 0.5};
  const grid::ModelPtr model = grid::seal(std::move(ranged));
  const auto frame_of = [](ByteView plain) {
    Bytes frame(ZSTD_compressBound(plain.size()));
    frame.resize(ZSTD_compress(frame.data(), frame.size(), plain.data(), plain.size(), 1));
    return frame;
  };
  const Bytes whole = grid::encode_model(*model), older = grid::encode_older_part(*model);
  Bytes stored = frame_of(older);
  Writer{stored}(std::uint32_t{ZSTD_MAGIC_SKIPPABLE_START}, frame_of(ByteView(whole).subspan(older.size())));
  EXPECT_EQ(unpack_model(stored)->hash, model->hash);
  EXPECT_EQ(unpack_model(pack_model(*model))->hash, model->hash);
}

TEST_F(Changes, ASpanHasEveryModelThatHeldInItAndNoOther) {
  grid::Model renamed = *site->models.front().model;
  renamed.stations.front().name = "for a while";
  const grid::ModelPtr visitor = grid::seal(std::move(renamed));
  const Bytes packed = pack_model(*visitor);
  admit({StageModel{"visitor", visitor->hash, packed}, ActivateModel{now + 100, visitor->hash},
         ActivateModel{now + 200, site->models.front().model->hash}});
  const auto is_visitor = [](const grid::Model& model) {
    return model.stations.front().name == "for a while";
  };
  for (const Instant time : {test_time, test_time + 1h}) {
    const SitePtr then = apply_changes(site, {}, time);
    EXPECT_TRUE(then->any_model_between(now, now + 300, is_visitor));
    EXPECT_TRUE(then->any_model_between(now + 199, now + 199, is_visitor));
    EXPECT_FALSE(then->any_model_between(now, now + 99, is_visitor));
    EXPECT_FALSE(then->any_model_between(now + 200, now + 300, is_visitor));
  }
}

TEST_F(Changes, GiveOneSiteInAnyOrderOfArrival) {
  std::vector<ChangePtr> changes{
      change_by(Role::administrator, 1, {PutNode{new_gateway("one")}}),
      change_by(Role::administrator, 1, {PutNode{new_gateway("other")}, SetBanned{"concentrator-3"}}),
      change_by(Role::operator_, 2, {SetDraining{"concentrator-1", true}}, test_time + 1min),
      change_by(Role::operator_, 3, {SetDraining{"concentrator-1", false}})};
  for (int i = 0; i < 6; ++i)
    changes.push_back(change_by(Role::operator_, 4 + i,
                                {SetSwitch{now + i % 3, name_of_branch(*site, i % 2), i % 4 == 0}}));
  const SitePtr expected = apply_changes(site, changes, test_time);
  EXPECT_EQ(expected->history->void_changes.size(), 1);
  EXPECT_EQ(expected->find_node("concentrator-3")->banned, expected->find_node("other") != nullptr);
  EXPECT_FALSE(expected->find_node("concentrator-1")->draining)
      << "the later change wins, whatever the clocks said";
  for (std::mt19937::result_type seed = 0; seed < 20; ++seed) {
    std::shuffle(changes.begin(), changes.end(), std::mt19937(seed));
    SitePtr grown = site;
    for (const ChangePtr& change : changes)
      grown = apply_changes(grown, {change, changes.front()}, test_time);
    EXPECT_EQ(format_config(*grown), format_config(*expected));
    for (Slot slot = now - 1; slot < now + 4; ++slot)
      EXPECT_EQ(grown->model_at(slot)->hash, expected->model_at(slot)->hash);
  }
}

TEST_F(Changes, ASwitchHoldsFromItsSlotThroughNewModelsUntilReleased) {
  grid::Model edited = *site->model_at(now);
  edited.network.branches[5].impedance_pu *= 2;
  const grid::ModelPtr next = grid::seal(edited);
  const Bytes packed = pack_model(*next);
  admit({SetSwitch{now + 10, name_of_branch(*site, 0), false}});
  admit({StageModel{"next", next->hash, packed}, ActivateModel{now + 20, next->hash}});
  admit({SetSwitch{now + 30, name_of_branch(*site, 0), std::nullopt}});
  EXPECT_TRUE(closed_at(now + 9, 0));
  EXPECT_FALSE(closed_at(now + 10, 0));
  EXPECT_FALSE(closed_at(now + 29, 0));
  EXPECT_EQ(site->model_at(now + 20)->network.branches[5].impedance_pu,
            next->network.branches[5].impedance_pu);
  EXPECT_EQ(site->model_at(now + 30)->hash, next->hash);
}

TEST_F(Changes, AModelIsFoundByALineageFromBeforeManyStepsThatChangedNothing) {
  admit({SetSwitch{now, name_of_branch(*site, 0), false}});
  const grid::ModelPtr used = site->model_at(now);
  admit(std::vector<Action>(300, SetSwitch{now + 1, name_of_branch(*site, 1), true}));
  admit({SetSwitch{now + 10, name_of_branch(*site, 0), true}});
  const SitePtr later = apply_changes(site, {}, test_time + 1h);
  EXPECT_NE(later->find_model(used->hash, now + 9, used->lineage), nullptr);
  EXPECT_NE(later->find_model(used->hash, now + 10, used->lineage, Search::thorough), nullptr);
}

TEST_F(Changes, CommandsTakeNoScheduledModelForTheActiveOneEvenJustBeforeItsTime) {
  const grid::ModelPtr first = site->model_at(now);
  const Slot due = site->slot_at(test_time + 1min);
  admit({ActivateModel{due, first->hash}});
  EXPECT_LT(slot_for_commands(*site, test_time + 52s), due);
  EXPECT_EQ(scheduled_before_commands(*site, test_time + 52s), std::nullopt);
  EXPECT_EQ(scheduled_before_commands(*site, test_time + 58s), due);
  EXPECT_EQ(scheduled_before_commands(*site, test_time + 61s), std::nullopt);

  const Bytes packed = pack_model(*first);
  const Slot cut = site->slot_at(test_time + own_notice_max);
  admit({StageModel{"recut", first->hash, packed}, ActivateModel{cut, first->hash}});
  EXPECT_EQ(slot_for_commands(*site, test_time + 1s), cut);
  EXPECT_EQ(scheduled_before_commands(*site, test_time + 1s), std::nullopt);
}

TEST_F(Changes, AViewOfOnlyTheStationsFollowsActivationsAndRollbacks) {
  const grid::ModelPtr first = site->model_at(now);
  grid::Model edited = *first;
  edited.stations[0].paths = 1;
  const grid::ModelPtr next = grid::seal(edited);
  const Bytes packed = pack_model(*next);
  admit({StageModel{"next", next->hash, packed}, ActivateModel{now + 10, next->hash}});
  admit({SetSwitch{now + 15, name_of_branch(*site, 0), false}, ActivateModel{now + 20, first->hash}});
  Site slim = small_site();
  slim.models = {{0, only_stations(first->stations)}};
  const SitePtr view = apply_changes(with_history(slim), site->history->changes, test_time);
  for (const Slot slot : {now, now + 10, now + 15, now + 20}) {
    EXPECT_EQ(view->model_at(slot)->hash, only_stations(site->model_at(slot)->stations)->hash);
  }
  EXPECT_EQ(view->model_at(now + 10)->find_station(first->stations[3].id), 3);
}

TEST_F(Changes, OldModelsLeaveMemoryAndCanStillBeFound) {
  std::vector<Digest> hashes;
  for (int i = 0; i < 12; ++i) {
    admit({SetSwitch{now + i, name_of_branch(*site, i), false}});
    hashes.push_back(site->model_at(now + i)->hash);
  }
  site = apply_changes(site, {}, test_time + 1h);
  EXPECT_EQ(site->models.size(), 1);
  for (int i = 0; i < 12; ++i) {
    EXPECT_EQ(site->model_at(now + i)->hash, hashes[i]);
    EXPECT_EQ(site->find_model(hashes[i], now + i)->hash, hashes[i]);
  }
  EXPECT_NE(site->find_model(hashes[3], now + 5), nullptr)
      << "as used by an estimator that was two changes behind";
  EXPECT_EQ(site->find_model(Digest{}, now + 5), nullptr);
}

// Each side of a partition numbers its changes from the same start, and each change switches another branch.
class Partition : public Changes {
 protected:
  std::vector<ChangePtr> changes_of_a_side(int count, int first_branch) const {
    std::vector<ChangePtr> changes;
    for (int i = 0; i < count; ++i) {
      const int branch = first_branch + i;
      changes.push_back(change_by(Role::operator_, 1 + i,
                                  {SetSwitch{now + branch % 7, name_of_branch(*site, branch), false}}));
    }
    return changes;
  }
  // The site after healing, as one that has built no model of either side reads it.
  static SitePtr healed(std::vector<ChangePtr> changes, const std::vector<ChangePtr>& more) {
    changes.insert(changes.end(), more.begin(), more.end());
    return apply_changes(with_history(small_site()), changes, test_time + 1h);
  }
};

TEST_F(Partition, AModelOfAnySubsetOfTheChangesIsFoundByItsLineage) {
  const std::vector<ChangePtr> one = changes_of_a_side(45, 0);
  const std::vector<ChangePtr> other = changes_of_a_side(40, 45);
  const SitePtr whole = healed(one, other);
  std::mt19937 random(1);
  for (int trial = 0; trial < 20; ++trial) {
    std::vector<ChangePtr> heard;
    std::ranges::sample(whole->history->changes, std::back_inserter(heard), 1 + 4 * trial, random);
    const grid::ModelPtr used = apply_changes(site, heard, test_time)->model_at(now + 6 - trial % 3);
    const grid::ModelPtr found = whole->find_model(used->hash, now + 6, used->lineage);
    ASSERT_NE(found, nullptr) << trial;
    EXPECT_EQ(found->hash, used->hash);
  }
  const grid::ModelPtr used = whole->model_at(now + 6);
  EXPECT_EQ(healed(one, {})->find_model(used->hash, now + 6, used->lineage), nullptr);
}

TEST_F(Partition, EachSidesModelIsFoundByItsHashAlone) {
  for (const auto& [ones, others] : {std::pair{1, 1}, {1, 60}, {6, 6}, {4, 20}}) {
    const std::vector<ChangePtr> one = changes_of_a_side(ones, 0);
    const std::vector<ChangePtr> other = changes_of_a_side(others, ones);
    const SitePtr whole = healed(one, other);
    for (const auto& side : {one, other}) {
      const Digest used = apply_changes(site, side, test_time)->model_at(now + 6)->hash;
      EXPECT_NE(whole->find_model(used, now + 6, {}, Search::thorough), nullptr)
          << ones << " against " << others;
    }
  }
}

TEST_F(Partition, AModelOfAChangeThatTurnedOutVoidIsFound) {
  const auto adding = [&](const std::string& gateway, int branch) {
    grid::Model edited = *site->model_at(now);
    edited.network.branches[branch].impedance_pu *= 2;
    const grid::ModelPtr next = grid::seal(edited);
    return change_by(Role::administrator, 1,
                     {PutNode{new_gateway(gateway)}, StageModel{gateway, next->hash, pack_model(*next)},
                      ActivateModel{now, next->hash}});
  };
  const std::array changes{adding("one", 1), adding("other", 2)};
  const SitePtr whole = healed({changes[0]}, {changes[1]});
  ASSERT_EQ(whole->history->void_changes.size(), 1);
  for (const ChangePtr& change : changes) {
    const grid::ModelPtr used = apply_changes(site, {change}, test_time)->model_at(now);
    EXPECT_NE(whole->find_model(used->hash, now, used->lineage), nullptr);
    EXPECT_NE(whole->find_model(used->hash, now, {}, Search::thorough), nullptr);
  }
}

TEST_F(Changes, AreRefusedBeyondTheSignersRole) {
  const SetBanned ban{"concentrator-1"};
  EXPECT_EQ(refusal(change_by(Role::operator_, 1, {ban})), "no error");
  for (const Role role : {Role::viewer, Role::station, Role::concentrator, Role::store, Role::gateway}) {
    EXPECT_NE(refusal(change_by(role, 1, {ban})), "no error");
  }
  EXPECT_NE(refusal(change_by(Role::operator_, 1, {ban, PutNode{new_gateway("one")}})), "no error");

  const auto through = [&](Role signer, Role user, const Action& action) {
    return refusal(make_change({1, test_time, {signer, "node", "1"}, "ana", user, ""}, {action}, nullptr));
  };
  EXPECT_EQ(through(Role::gateway, Role::operator_, ban), "no error");
  EXPECT_NE(through(Role::gateway, Role::viewer, ban), "no error");
  EXPECT_NE(through(Role::gateway, Role::administrator, PutNode{new_gateway("one")}), "no error");
  EXPECT_NE(through(Role::concentrator, Role::operator_, ban), "no error");
  EXPECT_NE(through(Role::operator_, Role::operator_, ban), "no error");
}

TEST_F(Changes, ARevokedSignersOldChangesStandAndNewOnesAreRefusedHoweverDated) {
  site = admit_change(site, change_by(Role::operator_, 1, {SetBanned{"concentrator-1"}}), test_time);
  admit({RevokeCertificate{{Role::operator_, "operator", "SERIAL-operator"}}});
  EXPECT_TRUE(site->find_node("concentrator-1")->banned);
  EXPECT_EQ(refusal(change_by(Role::operator_, 1, {SetBanned{"concentrator-2"}}, test_time - 1min)),
            "the credential of operator is revoked");
}

TEST_F(Changes, AreRefusedIfTheyWouldBreakAPromise) {
  const auto refuses = [&](const std::vector<Action>& actions) {
    return refusal(change_by(Role::administrator, 1, actions)) != "no error";
  };
  NodeSpec moved = *site->find_node("store-1");
  moved.machine = "store-2";
  EXPECT_TRUE(refuses({PutNode{moved}}));
  EXPECT_TRUE(refuses({RemoveNode{"store-1"}}));
  EXPECT_TRUE(refuses({RemoveNode{"concentrator-1"}})) << "stations still list it";
  EXPECT_TRUE(
      refuses({SetBanned{"concentrator-1"}, SetBanned{"concentrator-2"}, SetDraining{"concentrator-3"}}));
  EXPECT_TRUE(refuses({SetSwitch{now - 600, name_of_branch(*site, 0), false}}));
  EXPECT_TRUE(refuses({ActivateModel{now + 60, Digest{}}}));
  EXPECT_TRUE(refuses({StageModel{"junk", Digest{}, as_bytes("junk")}}));
  EXPECT_NE(refusal(change_by(Role::operator_, ~std::uint64_t{0}, {SetBanned{"concentrator-1"}})), "no error")
      << "no later change could undo it";
}

TEST_F(Changes, AShardRemembersWhoLeftItUntilThatStoreIsRemoved) {
  NodeSpec newcomer = new_gateway("store-6");
  newcomer.role = Role::store;
  const NodeSpec leaving = *site->find_node("store-1");
  std::vector<Action> actions{PutNode{newcomer}};
  for (std::uint32_t shard = 0; shard < site->shards.size(); ++shard) {
    std::vector<NodeId> stores = site->shards[shard].stores;
    std::ranges::replace(stores, leaving.id, newcomer.id);
    actions.emplace_back(SetShard{shard, stores});
  }
  admit(actions);
  admit({SetShard{0, {site->shards[0].stores.rbegin(), site->shards[0].stores.rend()}}});
  for (const Shard& shard : site->shards) EXPECT_EQ(shard.handover, (Handover{leaving.id, newcomer.id}));
  admit({RemoveNode{leaving.name}});
  for (const Shard& shard : site->shards) EXPECT_FALSE(shard.handover);
}

TEST_F(Changes, AFullScheduleLeavesRoomForASwitchingThatIsDue) {
  const auto switching = [&](Slot slot, int branch) {
    return SetSwitch{slot, name_of_branch(*site, branch), false};
  };
  for (int i = 0; i < 16; ++i) admit({switching(now + 10'000 + i, i)});
  EXPECT_NE(error_of([&] { admit({switching(now + 20'000, 16)}); }).find("at most 16"), std::string::npos);
  admit({switching(now + 180, 17)});
  EXPECT_FALSE(closed_at(now + 180, 17));
}

TEST_F(Changes, ATokenWorksUntilItIsRevoked) {
  admit({GrantToken{"wall", Role::viewer, sha256(as_bytes("secret"))}});
  EXPECT_EQ(authenticate_token(*site, "secret")->name, "wall");
  EXPECT_FALSE(authenticate_token(*site, "secrets"));
  admit({RevokeToken{"wall"}});
  EXPECT_FALSE(authenticate_token(*site, "secret"));
}

TEST_F(Changes, AReleaseLeavesAHoldOfThatNameThatItDidntKnowOf) {
  admit({SetHold{{"event", 1, 2}}});
  const Digest known = site->holds.at(0).change;
  admit({SetHold{{"event", 3, 4}}});
  admit({ReleaseSpan{"event", known}});
  ASSERT_EQ(site->holds.size(), 1);
  EXPECT_EQ(site->holds[0].from_slot, 3);
}

TEST(ChangeRecord, NewKindsAreStoredAsOneThatOlderProgramsRead) {
  const Bytes longest = encode_action(ReleaseSpan{std::string(64, 'a'), {}});
  EXPECT_LE(decode<AcknowledgeIncident>(longest).incident.size(), 256);
  EXPECT_EQ(std::get<ReleaseSpan>(decode_action(longest, Role::administrator)).name.size(), 64);
  for (const char* name : {"action ", "action 1", "action 1c", "action zz", "action ff", "action 1501"}) {
    const Action read = decode_action(encode(AcknowledgeIncident{name}), Role::administrator);
    EXPECT_EQ(std::get<AcknowledgeIncident>(read).incident, name);
  }
}

TEST(ChangeRecord, AnIncidentThatIsNamedLikeANewKindGainsNothing) {
  const auto disguised = decode<AcknowledgeIncident>(encode_action(SetRetention{1s}));
  for (const Role signer : {Role::operator_, Role::gateway}) {
    const Role user = signer == Role::gateway ? Role::administrator : signer;
    const ChangePtr change =
        make_change({1, test_time, {signer, "ana", "SERIAL"}, "ana", user, ""}, {disguised}, nullptr);
    EXPECT_EQ(fault_in_permission(*change), std::nullopt) << "a node of 0.3 may have taken it, so all must";
    EXPECT_EQ(apply_changes(with_history(small_site()), {change}, test_time)->settings.retention, 0s);
  }
}

TEST(ChangeRecord, IsAuthenticOnlyUnderTheIdentityThatItsCertificateHas) {
  const trust::Holder authority(trust::make_authority_pem(test_time), "authority");
  const trust::Verifier verifier(authority.certificate_pem(), "authority");
  const trust::Holder viewer(authority.issue(Role::viewer, "ana", "", test_time).pem, "ana");
  Authorship by{1, test_time, viewer.facts().identity, "ana", Role::viewer, "note"};
  const ChangePtr change = make_change(by, {SetBanned{"concentrator-1"}}, &viewer);
  EXPECT_TRUE(is_authentic(*change, verifier));
  Bytes altered = change->record;
  altered[as_text(altered).find("concentrator-1") + 13] = '2';
  EXPECT_FALSE(is_authentic(Change(altered), verifier));
  by.signer.role = by.user_role = Role::administrator;
  EXPECT_FALSE(is_authentic(*make_change(by, {SetBanned{"concentrator-1"}}, &viewer), verifier));
  EXPECT_FALSE(is_authentic(*make_change(by, {SetBanned{"concentrator-1"}}, nullptr), verifier));
}

TEST(ChangeRecord, ADamagedFileIsPassedOver) {
  const ScratchFolder folder;
  const auto disk = open_disk(folder.path());
  for (const std::uint64_t sequence : {1, 2})
    write_change(*disk, *change_by(Role::operator_, sequence, {SetBanned{"concentrator-1"}}));
  disk->open(disk->list().front())->write_at(60, as_bytes("?"));
  EXPECT_EQ(read_changes(*disk).size(), 1);
}

}  // namespace
}  // namespace meridian::site
