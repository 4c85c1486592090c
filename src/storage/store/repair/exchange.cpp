#include "store/repair/exchange.hpp"

#include <algorithm>

namespace meridian::store {

void Exchange::send(Instant now, NodeId store, std::uint64_t id, const Bytes& request) {
  calls_.push_back({store, id, request});
  send_unsent(now, store);
}

void Exchange::send_unsent(Instant now, NodeId store) {
  if (is_backed_up(store)) return;
  for (Call& call : calls_) {
    if (call.store != store || call.unsent.empty() || call.reply) continue;
    const Bytes request = std::exchange(call.unsent, {});
    if (store == host_.self()) {
      own_reads_.serve(now, asker_, request,
                       [this, store](Instant when, const Bytes& reply) { on_reply(when, store, reply); });
    } else if (!host_.send({Role::store, store}, ByteView(request))) {
      call.reply.emplace();
    }
  }
}

void Exchange::await(Instant now, Duration patience, Then then) {
  patience_ = {now, patience};
  then_ = std::move(then);
}

void Exchange::cancel() {
  for (const Call& call : std::exchange(calls_, {})) {
    if (!call.reply && call.unsent.empty()) given_up_.emplace(call.store, call.id);
  }
  then_ = nullptr;
}

void Exchange::on_reply(Instant now, NodeId store, ByteView reply) {
  const std::uint64_t id = archive::request_id_of(reply);
  if (std::erase_if(given_up_,
                    [&](const auto& asked) { return asked.first == store && asked.second == id; }) > 0)
    return send_unsent(now, store);
  const auto call = std::ranges::find(calls_, id, &Call::id);
  if (call == calls_.end() || call->store != store) return;
  call->reply = kind_of(reply) == archive::Unable::kind ? Bytes{} : Bytes(reply.begin(), reply.end());
  on_tick(now);
}

void Exchange::on_link_down(NodeId store) {
  given_up_.erase(store);
  for (Call& call : calls_) {
    if (call.store == store) call.reply.emplace();
  }
}

void Exchange::on_tick(Instant now) {
  const auto is_answered = [](const Call& call) { return call.reply.has_value(); };
  if (!then_ || !(patience_.passed(now) || std::ranges::all_of(calls_, is_answered))) return;
  std::vector<Bytes> replies;
  replies.reserve(calls_.size());
  for (Call& call : calls_) replies.push_back(call.reply ? std::move(*call.reply) : Bytes{});
  const Then then = std::move(then_);
  cancel();
  then(now, std::move(replies));
}

}  // namespace meridian::store
