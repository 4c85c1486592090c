#include "store/summaries/errands.hpp"

#include "archive/messages.hpp"
#include "base/log.hpp"
#include "base/precedence.hpp"

namespace meridian::store {
namespace {

// A store that is gone loses its link at once. One that is only busy is worth waiting for.
constexpr Duration errand_patience = 20s;
// A store drops the link of one that has too many requests waiting, and repair's count too.
constexpr std::size_t errands_unanswered_max = 4;

}  // namespace

class Errands::Link final : public archive::StoreLink {
 public:
  Link(Errands& errands, NodeId store) : errands_(errands), store_(store), id_(++errands.last_link_) {}

  void send(ByteView message, Duration /*patience*/) override {
    errands_.outbox_.push_back({store_, id_, encode(Errand{id_, message})});
  }

  Bytes receive(Duration /*patience*/) override {
    if (!errands_.inbox_.contains(id_)) {
      errands_.awaited_link_ = id_;
      errands_.has_paused_.release();
      errands_.may_run_.acquire();
      if (errands_.is_stopping_) throw Stopped{};
    }
    Bytes reply;
    if (errands_.inbox_.contains(id_))
      reply = std::move(errands_.inbox_.extract(errands_.inbox_.lower_bound(id_)).mapped());
    if (reply.empty() || kind_of(reply) == archive::Unable::kind) ++errands_.failures_;
    if (reply.empty()) throw Error("a store doesn't answer");
    return reply;
  }

 private:
  Errands& errands_;
  NodeId store_;
  std::uint64_t id_;
};

Errands::~Errands() {
  if (!thread_.joinable()) return;
  is_stopping_ = true;
  may_run_.release();
  thread_.join();
}

archive::ArchiveReader Errands::reader(site::SitePtr site, std::set<NodeId> stores) {
  auto dial = [this, stores = std::move(stores)](const site::NodeSpec& store) {
    if (!stores.contains(store.id)) throw Error("{} is away", store.name);
    return std::make_unique<Link>(*this, store.id);
  };
  return {std::move(site),
          std::move(dial),
          1,
          {.wall = [this] { return steady_zero_ + host_.steady_time(); },
           .steady = [this] { return host_.steady_time(); }}};
}

void Errands::run(Instant now, node::Worker& worker, std::function<void()> task, std::function<void()> done) {
  steady_zero_ = now - host_.steady_time();
  worker_ = &worker;
  task_ = std::move(task);
  done_ = std::move(done);
  arrived_.clear();
  resume();
}

void Errands::resume() {
  paused_until_.reset();
  inbox_.merge(arrived_);
  const auto run_task = [this](std::optional<Precedence> precedence) {
    if (precedence) set_precedence(*precedence);
    may_run_.acquire();
    try {
      task_();
    } catch (const Error& error) {
      log::warn("can't look after the summaries: {}", error.what());
    } catch (const Stopped&) {
      return;
    }
    task_ = nullptr;
    inbox_.clear();
    has_paused_.release();
  };
  worker_->submit(
      [this, run_task] {
        if (!thread_.joinable()) thread_ = std::thread(run_task, own_precedence());
        may_run_.release();
        has_paused_.acquire();
        if (!task_) thread_.join();
      },
      [this](Instant now) { on_pause(now); });
}

void Errands::on_pause(Instant now) {
  just_asked_.clear();
  for (const auto& [store, link, message] : std::exchange(outbox_, {})) {
    if (unanswered_.count(store) < errands_unanswered_max && send_(now, store, message)) {
      unanswered_.emplace(store, link);
      just_asked_.push_back(link);
    } else {
      arrived_.emplace(link, Bytes{});
    }
  }
  if (!task_) return std::exchange(done_, {})();
  paused_until_ = host_.steady_time() + errand_patience;
  on_tick();
}

void Errands::on_reply(NodeId store, const ErrandReply& reply) {
  const auto [first, end] = unanswered_.equal_range(store);
  const auto asked = std::find_if(first, end, [&](const auto& one) { return one.second == reply.link; });
  if (asked == end) return;
  unanswered_.erase(asked);
  arrived_.emplace(reply.link, Bytes(reply.message.begin(), reply.message.end()));
  on_tick();
}

void Errands::on_link_down(NodeId store) {
  while (const auto asked = unanswered_.extract(store)) arrived_.emplace(asked.mapped(), Bytes{});
}

void Errands::on_tick() {
  const auto has_reply = [this](std::uint64_t link) { return arrived_.contains(link); };
  if (paused_until_ && ((has_reply(awaited_link_) && std::ranges::all_of(just_asked_, has_reply)) ||
                        host_.steady_time() >= *paused_until_))
    resume();
}

}  // namespace meridian::store
