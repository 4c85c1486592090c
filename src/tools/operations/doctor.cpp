#include "operations/doctor.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "estimation/disputes.hpp"
#include "node/mesh.hpp"
#include "node/session.hpp"
#include "node/status_links.hpp"
#include "operations/access/access.hpp"
#include "operations/access/any_copy.hpp"
#include "operations/access/authority.hpp"
#include "operations/roster/rebalance.hpp"
#include "operations/setup/machines.hpp"
#include "operations/status.hpp"
#include "operations/upgrade/upgrade.hpp"
#include "site/cell_view.hpp"
#include "site/config_file.hpp"
#include "site/folder.hpp"
#include "site/retention.hpp"
#include "site/secrets.hpp"

namespace meridian::operations {
namespace {

using nlohmann::json;

constexpr Duration clock_warning = 5ms;
constexpr Duration clock_failure = 100ms;
constexpr Duration own_clock_warning = 1s;
constexpr std::chrono::days expiry_warning{30};
constexpr std::chrono::days token_warning{14};
constexpr Duration sync_warning = 20ms;
constexpr Duration sync_failure = 100ms;  // Acknowledgements are due within this.
constexpr std::uint64_t room_failure = 100'000'000;
constexpr std::uint64_t store_room_warning = 5'000'000'000;
constexpr double stations_warning = 0.95;  // The share of paths heard, and of stations used.
constexpr std::size_t findings_max = 12;   // For each check.

Instant time_in(const json& answer, const char* key) {
  return parse_time(answer.value(key, "")).value_or(Instant{});
}

class Doctor {
 public:
  Doctor(const site::Site& site, const Examination& examination) : site_(site), examination_(examination) {
    for (std::size_t i = 0; i < site.nodes.size(); ++i) {
      if (!examination.answers[i].contains("error")) up_.push_back({site.nodes[i], examination.answers[i]});
    }
  }

  std::vector<Diagnosis> run() {
    check("reachability", &Doctor::reachability);
    check("certificates", &Doctor::certificates);
    if (up_.empty()) return diagnoses_;
    check("links", &Doctor::links);
    check("clocks", &Doctor::clocks);
    check("configuration", &Doctor::configuration);
    check("versions", &Doctor::versions);
    check("disks", &Doctor::disks);
    check("machines", &Doctor::machines);
    check("archive", &Doctor::archive);
    check("stations", &Doctor::stations);
    check("agents", &Doctor::agents);
    check("estimates", &Doctor::estimates);
    return diagnoses_;
  }

 private:
  struct Answering {
    const site::NodeSpec& node;
    const json& answer;
  };

  // A check notes what is wrong, and returns what to say if nothing is.
  void check(const std::string& name, std::string (Doctor::*examine)()) {
    found_.clear();
    const std::string all_well = (this->*examine)();
    if (found_.empty()) note(Severity::good, "{}", all_well);
    std::ranges::stable_sort(found_, std::greater{}, &Diagnosis::severity);
    if (found_.size() > findings_max) {
      found_[findings_max - 1].finding = fmt::format("and {} more", found_.size() - findings_max + 1);
      found_.resize(findings_max);
    }
    for (const Diagnosis& diagnosis : found_)
      diagnoses_.push_back({name, diagnosis.severity, diagnosis.finding});
  }

  template <class... Args>
  void note(Severity severity, fmt::format_string<Args...> finding, Args&&... args) {
    found_.push_back({"", severity, fmt::format(finding, std::forward<Args>(args)...)});
  }

  std::string reachability() {
    for (std::size_t i = 0; i < site_.nodes.size(); ++i) {
      const site::NodeSpec& node = site_.nodes[i];
      if (node.banned) {
        note(Severity::warning, "{} is banned", node.name);
      } else if (examination_.answers[i].contains("error")) {
        note(Severity::failure, "{} at {}:{}: {}", node.name, node.host, node.link_port,
             examination_.answers[i].value("error", ""));
      }
    }
    for (const std::string& host : examination_.hosts_of_old_site) {
      note(Severity::failure,
           "the site that this one was restored from still runs at {}: stop it there, as stations and "
           "subscribers may be using it",
           host);
    }
    return fmt::format("all {} nodes answer", site_.nodes.size());
  }

  std::string links() {
    for (const auto& [node, answer] : up_) {
      const auto linked = answer.value("links", std::set<std::string>{});
      std::vector<std::string> missing;
      for (const auto& [other, ignored] : up_) {
        const bool expected = node.id < other.id && !node.banned && !other.banned &&
                              site::have_business(site_, node, other) &&
                              (node::dials(node.role, other.role) || node::dials(other.role, node.role));
        if (expected && !linked.contains(other.name)) missing.push_back(other.name);
      }
      if (!missing.empty())
        note(Severity::failure, "{} has no link to {}", node.name, fmt::join(missing, ", "));
    }
    return "the nodes that answer are all linked";
  }

  std::string clocks() {
    Duration worst{};
    for (const auto& [node, answer] : up_) {
      // The cluster's time differs from a machine's only by what most estimators' clocks prove.
      const Duration error = std::chrono::abs(time_in(answer, "clock") - time_in(answer, "cluster_clock"));
      worst = std::max(worst, error);
      if (error <= clock_warning) continue;
      note(error > clock_failure ? Severity::failure : Severity::warning,
           "the clock of {} is {:.1f} ms from the estimators'", node.name, to_milliseconds(error));
    }
    const Instant cluster = time_in(up_.front().answer, "cluster_clock");
    const Duration own = std::max(examination_.began - cluster, cluster - examination_.ended);
    if (own > own_clock_warning)
      note(Severity::warning, "this machine's clock is {:.1f} s from the cluster's", to_seconds(own));
    return fmt::format("no clock is provably more than {:.1f} ms from the estimators'",
                       to_milliseconds(worst));
  }

  std::string certificates() {
    std::map<std::string, trust::CertificateFacts>
        deciding;  // Each holder's newest, or the one that it shows.
    for (const auto& facts : examination_.certificates) deciding[holder_name(facts.identity)] = facts;
    if (const std::size_t old = examination_.certificates.size() - deciding.size(); old > 0) {
      note(Severity::warning,
           "{} renewed certificates are still in force: `meridian credential retire` ends them", old);
    }
    if (site_.history->certificates_before_new_authority)
      note(Severity::warning, "an older authority is still trusted: `meridian authority retire` ends it");
    if (const site::Fault fault = fault_in_authorities(site_)) note(Severity::failure, "{}", *fault);
    const std::string authorities = site::authorities_fingerprint(site_);
    for (const auto& [node, answer] : up_) {
      if (answer.value("authorities", authorities) != authorities)
        note(Severity::warning, "{} trusts other authorities than this folder does", node.name);
    }
    for (const site::NodeSpec& node : site_.nodes) {
      if (!deciding.contains(node.name)) note(Severity::failure, "{} has no certificate in force", node.name);
    }
    for (const auto& [node, answer] : up_) {
      const std::string serial = answer.value("serial", "");
      const auto shown = std::ranges::find(examination_.certificates, serial,
                                           [](const auto& facts) { return facts.identity.serial; });
      if (shown != examination_.certificates.end()) deciding[node.name] = *shown;
    }
    deciding["the authority"].expires = examination_.authority_expires;
    Instant first = examination_.authority_expires;
    for (const auto& [holder, facts] : deciding) {
      first = std::min(first, facts.expires);
      if (facts.expires > examination_.ended + expiry_warning) continue;
      note(facts.expires < examination_.ended ? Severity::failure : Severity::warning,
           "the certificate of {} is valid only until {}", holder, format_time(facts.expires));
    }
    for (const auto& [name, token] : site_.history->tokens) {
      first = std::min(first, token.expires);
      if (token.expires > examination_.ended + token_warning) continue;
      note(Severity::warning,
           "the token of {} is valid only until {}: `meridian user renew` it, or `user remove` it", name,
           format_time(token.expires));
    }
    return fmt::format("the first to expire lasts until {}", format_time(first).substr(0, 10));
  }

  std::string configuration() {
    const site::Site& origin = *site_.history->origin;
    const grid::Model& first = *origin.models.front().model;
    const std::set first_models{site::abbreviate(first.hash),
                                site::abbreviate(site::only_stations(first.stations)->hash)};
    const std::string secret = site::mac_secrets_fingerprint(site_, Role::estimator);
    for (const auto& [node, answer] : up_) {
      const json held = answer.value("site", json::object());
      if (!first_models.contains(held.value("first_model", ""))) {
        note(Severity::failure,
             "{} started from other model files than this folder's; change models with `meridian model`",
             node.name);
      }
      const double retention_s = to_seconds(site_.settings.retention);
      if (answer.value("retention_s", retention_s) != retention_s) {
        note(Severity::warning,
             "{} runs with other settings than this folder's: retention_s = {}, not {}. Only `meridian "
             "retention` "
             "shortens it",
             node.name, answer.value("retention_s", 0.0), retention_s);
      } else if (held.value("settings", "") != site::abbreviate(site::digest_of(origin.settings))) {
        note(Severity::warning, "{} runs with other settings than this folder's", node.name);
      }
      const site::RetentionTimes kept(site_.settings);
      if (const auto waiting = parse_time(answer.value("retention_waits_from", ""));
          waiting && examination_.ended - *waiting > std::max(kept.frames, kept.estimates) + 10min) {
        note(Severity::warning,
             "{} keeps data from {} past the retention time, until it has summaries on three machines",
             node.name, format_time(*waiting));
      }
      if (!node.banned && held.value("changes", std::size_t{0}) < site_.history->changes.size()) {
        note(Severity::failure, "{} has {} of the site's {} changes", node.name, held.value("changes", 0),
             site_.history->changes.size());
      }
      if (!secret.empty() && answer.value("mac_secret", secret) != secret)
        note(Severity::warning, "{} holds another MAC secret than this folder", node.name);
      if (held.value("unsaved", 0) > 0)
        note(Severity::warning, "{} has changes that aren't on its disk", node.name);
    }
    return fmt::format("every node has the same settings and model, and all {} changes",
                       site_.history->changes.size());
  }

  std::string versions() {
    std::set<std::string> running;
    std::set<std::string> faults;
    for (const auto& [node, answer] : up_) {
      running.insert(version_in(answer));
      if (const site::Fault fault = fault_in_program(site_, node, answer);
          fault && faults.insert(*fault).second)
        note(Severity::warning, "{}", *fault);
    }
    std::string finding = fmt::format("the nodes run {}", fmt::join(running, " and "));
    if (running.size() > 1) note(Severity::warning, "{}", finding);
    if (site_.release < site::Release::current)
      note(Severity::warning, "the upgrade is not finished: see `meridian upgrade`");
    return finding;
  }

  std::string disks() {
    for (const auto& [node, answer] : up_) {
      if (answer.contains("unread_change"))
        note(Severity::failure, "{} lacks one of the site's changes: {}", node.name,
             answer.value("unread_change", ""));
    }
    if (examination_.disks.empty())
      note(Severity::warning, "no disk was probed; that takes an operator's credential");
    Duration slowest{};
    std::uint64_t least = std::numeric_limits<std::uint64_t>::max();
    for (const auto& [id, disk] : examination_.disks) {
      const site::NodeSpec& node = *site_.find_node(id);
      slowest = std::max(slowest, disk.sync_time);
      least = std::min(least, disk.free_bytes);
      if (!disk.failure.empty()) {
        note(Severity::failure, "the disk of {}: {}", node.name, disk.failure);
        continue;
      }
      if (disk.sync_time > sync_warning) {
        note(
            disk.sync_time > sync_failure && node.role == Role::store ? Severity::failure : Severity::warning,
            "the disk of {} takes {:.0f} ms to sync", node.name, to_milliseconds(disk.sync_time));
      }
      if (disk.free_bytes < (node.role == Role::store ? store_room_warning : room_failure)) {
        note(disk.free_bytes < room_failure ? Severity::failure : Severity::warning,
             "the disk of {} has {} MB free", node.name, disk.free_bytes / 1'000'000);
      }
    }
    return fmt::format("the slowest syncs in {:.1f} ms, and the fullest has {:.0f} GB free",
                       to_milliseconds(slowest), static_cast<double>(least) / 1e9);
  }

  void require_apart(const std::vector<NodeId>& group, std::set<std::string>& sharing) const {
    std::map<std::string, std::vector<std::string>> by_kernel;
    for (const auto& [node, answer] : up_) {
      if (std::ranges::count(group, node.id) > 0)
        by_kernel[answer.value("machine_id", node.name)].push_back(node.name);
    }
    for (const auto& [kernel, names] : by_kernel) {
      if (names.size() > 1) sharing.insert(fmt::to_string(fmt::join(names, ", ")));
    }
  }

  std::string machines() {
    std::set<std::string> sharing;
    for (CellId cell = 1; cell <= site_.cell_count(); ++cell)
      require_apart(site_.estimators_of(cell), sharing);
    for (const site::Shard& shard : site_.shards) require_apart(shard.stores, sharing);
    for (const std::string& names : sharing) {
      note(site_.trial ? Severity::warning : Severity::failure,
           "{} really run on one machine, and would be lost together", names);
    }
    for (const std::string& warning : layout_warnings(site_)) note(Severity::warning, "{}", warning);
    if (!shards_spread(site_).empty())
      note(Severity::warning, "`meridian roster mend` can spread the stores' shards better over the zones");
    return "the estimators, and the stores of each shard, run on separate kernels";
  }

  std::string archive() {
    for (const auto& [node, answer] : up_) {
      if (node.role != Role::store) continue;
      if (answer.contains("problem"))
        note(Severity::failure, "{} takes no writes: {}", node.name, answer.value("problem", ""));
      if (answer.value("damaged_blocks", 0) > 0) note(Severity::warning, "{} is repairing damage", node.name);
      if (const int lost = answer.value("lost_windows", 0); lost > 0)
        note(Severity::failure, "{} knows of saved data in {} windows that no store has any more", node.name,
             lost);
      if (answer.contains("lost_with_disks_until"))
        note(Severity::failure,
             "{} knows that three disks were empty or old at once: data from before {} may be lost",
             node.name, answer.value("lost_with_disks_until", ""));
      if (answer.value("repair_lacks_room", false))
        note(Severity::warning, "{} has too little room to repair", node.name);
      if (!answer.value("caught_up", false)) {
        note(Severity::warning, "{} is catching up", node.name);
      } else if (!answer.value("three_copies", false)) {
        note(Severity::warning, "{} doesn't yet vouch for three copies", node.name);
      }
    }
    return "every store that answers has caught up, and vouches for three copies";
  }

  std::string agents() {
    std::set<StationId> unaudited, witnessed;
    for (const auto& [node, answer] : up_) {
      unaudited.merge(answer.value("stations_without_audits", std::set<StationId>{}));
      witnessed.merge(answer.value("stations_witnessed", std::set<StationId>{}));
    }
    std::vector<StationId> exposed;
    for (const grid::Station& station : site_.ready_model_at(wall_clock())->stations) {
      const bool has_one_path = station.paths == 1 || station.concentrators.size() == 1;
      if (has_one_path && unaudited.contains(station.id) && !witnessed.contains(station.id))
        exposed.push_back(station.id);
    }
    if (const std::size_t count = exposed.size(); count > 0) {
      exposed.resize(std::min(count, findings_max));
      note(Severity::warning,
           "{} stations with one path drop frames on one concentrator's word, such as {}: upgrade their "
           "agents, "
           "which are of release 0.4 or earlier, or of 0.5 with no second concentrator to ask",
           count, fmt::join(exposed, ", "));
    }
    return "every station on the acknowledged link has two paths, or audits its one";
  }

  // Estimates flow even if no station is heard: they then leave every bus without a value.
  std::string stations() {
    int paths = 0;
    for (const grid::Station& station : site_.ready_model_at(wall_clock())->stations) paths += station.paths;
    int heard = 0;
    for (const auto& [node, answer] : up_) {
      if (node.role == Role::concentrator && !node.banned) heard += answer.value("stations", 0);
    }
    std::string finding =
        fmt::format("frames come on {} of the stations' {} paths", std::min(heard, paths), paths);
    if (heard < stations_warning * paths) note(Severity::warning, "{}", finding);
    // A frame that comes may still be filler, or be excluded.
    const auto gateway = std::ranges::find_if(up_, [](const Answering& one) {
      return gets_every_cell(one.node, one.answer) && one.answer.contains("stations_in_use");
    });
    if (gateway == up_.end()) return finding;
    const json& in_use = gateway->answer["stations_in_use"];
    const int usable = in_use.value("usable", 0);
    const int total = in_use.value("of", 0);
    const auto others = in_use.value("first_unusable", std::vector<int>{});
    const std::string use = fmt::format("{} of {} stations send usable frames{}{}{}", usable, total,
                                        others.empty() ? "" : "; not ", fmt::join(others, ", "),
                                        total - usable > std::ssize(others) ? " and more" : "");
    if (usable < stations_warning * total)
      note(usable == 0 ? Severity::failure : Severity::warning, "{}", use);
    if (const auto hint = estimation::hint_at_sigmas(in_use.value("disputed_share", 0.0)))
      note(Severity::warning, "{}", *hint);
    return finding + ", and " + use;
  }

  std::string estimates() {
    for (const auto& [node, answer] : up_) {
      if (node.role == Role::store || node.banned || answer.value("ready", false)) continue;
      note(Severity::warning, "{} is not ready: {}", node.name,
           answer.value("state", answer.value("waiting_for", "no estimates reach it")));
    }
    const CellId cells = site_.ready_model_at(wall_clock())->cells.count();
    for (CellId cell = 1; cells > 1 && cell <= cells; ++cell) {
      const auto works = [&](const Answering& one) {
        return one.node.role == Role::estimator && one.node.cell == cell && one.answer.value("ready", false);
      };
      if (2 * std::ranges::count_if(up_, works) <= site::estimator_count)
        note(Severity::failure, "cell {} has no majority of working estimators", cell);
    }
    const auto serves = [](const Answering& one) { return gets_every_cell(one.node, one.answer); };
    if (std::ranges::none_of(up_, serves)) note(Severity::failure, "no estimates flow");
    if (site_.history->is_suspended)
      note(Severity::failure,
           "the site has been restored: repeat the later removals, and run `meridian readmit`");
    return examination_.awaits_a_station ? "estimates begin when a station sends" : "estimates flow";
  }

  const site::Site& site_;
  const Examination& examination_;
  std::vector<Answering> up_;
  std::vector<Diagnosis> found_;
  std::vector<Diagnosis> diagnoses_;
};

// The old nodes' credentials are revoked here, but they don't know it.
std::set<std::string> find_old_site(const site::Site& site,
                                    std::span<const trust::CertificateFacts> in_force) {
  if (!site::restored_at(site)) return {};
  std::vector<site::NodeSpec> former = site.history->origin->nodes;
  for (const site::ChangePtr& change : site.history->changes) {
    for (const site::Action& action : change->actions) {
      if (const auto* put = std::get_if<site::PutNode>(&action)) former.push_back(put->node);
    }
  }
  std::erase_if(former, [&](const site::NodeSpec& node) {
    return site.find_node(node.id) == nullptr || site.find_node(node.id)->host == node.host;
  });
  std::set<std::string> hosts;
  for (std::size_t i = 0; const json& answer : query_any_copy(site, former)) {
    const auto is_its_own = [&](const trust::CertificateFacts& facts) {
      return facts.identity.serial == answer.value("serial", "");
    };
    // A machine may have kept its former address beside the new one.
    if (!answer.contains("error") && std::ranges::none_of(in_force, is_its_own)) hosts.insert(former[i].host);
    ++i;
  }
  return hosts;
}

}  // namespace

Examination examine(const site::Site& site, const Credential& credential) {
  const auto tls = std::make_shared<net::Tls>(credential);
  Examination examination{.certificates = live_certificates(site),
                          .authority_expires = site::read_authorities(site.folder).expires(),
                          .began = wall_clock()};
  examination.answers = node::query_status(site, site.nodes, tls);
  examination.ended = wall_clock();
  examination.hosts_of_old_site = find_old_site(site, examination.certificates);
  examination.awaits_a_station = excuse_gateways(site, examination.answers);
  if (load_holder(credential.holder_file).facts().identity.role < Role::operator_) return examination;
  for (std::size_t i = 0; i < site.nodes.size(); ++i) {
    const site::NodeSpec& node = site.nodes[i];
    if (examination.answers[i].contains("error") ||
        (node.role != Role::store && node.role != Role::estimator))
      continue;
    try {
      node::Session session(site, node, tls);
      session.send(changes::DiskProbe{});
      examination.disks[node.id] = decode<changes::DiskReport>(session.receive(8s));
    } catch (const Error& error) {
      examination.disks[node.id].failure = error.what();
    }
  }
  return examination;
}

std::vector<Diagnosis> diagnose(const site::Site& site, const Examination& examination) {
  return Doctor(site, examination).run();
}

}  // namespace meridian::operations
