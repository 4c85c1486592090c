#include "node/status_links.hpp"

#include <fstream>

#include "base/precedence.hpp"
#include "node/link_messages.hpp"
#include "site/identifies.hpp"

namespace meridian::node {
namespace {

// A node needs some times the processor time that asking it takes, and may share this machine.
constexpr int crowding_factor = 4;
constexpr Duration crowding_allowance_max = 30s;
constexpr std::size_t nodes_per_dialler = 24;  // Their handshakes take it under 0.1 s.

// How long this thread has been ready to run, with no processor free for it.
Duration time_kept_waiting() {
  std::int64_t running_ns = 0;
  std::int64_t waiting_ns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> running_ns >> waiting_ns;
  return std::chrono::duration_cast<Duration>(std::chrono::nanoseconds(waiting_ns));
}

std::string key_of(const site::NodeSpec& node) {
  return fmt::format("{} {}:{}", node.name, node.host, node.link_port);
}

}  // namespace

std::vector<nlohmann::json> StatusLinks::ask(const site::Site& site, const std::vector<site::NodeSpec>& nodes,
                                             Duration patience) {
  loop_.spread_dials_over(std::min<std::size_t>(nodes.size() / nodes_per_dialler, usable_cores()));
  revoked_serials_ = site.revoked_serials;
  // A link that left its last question open could answer that one.
  std::erase_if(links_, [&](const auto& entry) {
    return !entry.second.answer || std::ranges::count(nodes, entry.first, key_of) == 0;
  });
  for (const site::NodeSpec& node : nodes) links_.try_emplace(key_of(node), Link{node});
  for (auto& [key, link] : links_) {
    link.answer.reset();
    link.reused = link.stream != nullptr;
    link.reused ? send_request(link) : dial(link);
  }

  wait_for_answers(patience);

  std::vector<nlohmann::json> answers;
  answers.reserve(nodes.size());
  for (const site::NodeSpec& node : nodes)
    answers.push_back(links_.at(key_of(node)).answer.value_or(nlohmann::json{{"error", no_answer}}));
  return answers;
}

// On a busy machine everything is slow, this program too, and that must not read as nodes being down. So
// patience counts from the last sign of progress, and stretches to twice the time that this took to come.
// It also grows with the time that this thread has waited for a processor since it last asked.
void StatusLinks::wait_for_answers(Duration patience) {
  const auto is_answered = [](const auto& entry) { return entry.second.answer.has_value(); };
  const auto is_open = [](const auto& entry) {
    return entry.second.stream && entry.second.stream->is_open();
  };
  thread_local Duration waited_before{};
  const Duration waited = time_kept_waiting();
  const Duration allowance =
      std::min(crowding_factor * (waited - std::exchange(waited_before, waited)), crowding_allowance_max);
  const Duration began = net::steady_clock();
  bool expired = false;
  net::Timer timer(loop_, [&] { expired = true; });
  for (std::ptrdiff_t progress = -1; !std::ranges::all_of(links_, is_answered); loop_.run_turn()) {
    const auto steps = std::ranges::count_if(links_, is_answered) + std::ranges::count_if(links_, is_open);
    if (steps > progress) {
      progress = steps;
      expired = false;
      timer.start_in(std::clamp(2 * (net::steady_clock() - began), patience, 4 * patience) + allowance);
    }
    if (expired) return;
  }
}

void StatusLinks::dial(Link& link) {
  link.reused = false;
  net::Stream::Handlers handlers{.on_open = [this, &link] { send_request(link); },
                                 .on_message =
                                     [&link](ByteView message) {
                                       if (kind_of(message) != StatusReply::kind) return;
                                       link.answer = nlohmann::json::parse(decode<StatusReply>(message).json,
                                                                           nullptr, false);
                                       if (!link.answer->is_object()) return fail(link, "unreadable answer");
                                       (*link.answer)["serial"] = link.stream->peer().serial;
                                     },
                                 .on_close =
                                     [this, &link](const std::string& cause) {
                                       if (link.answer) return link.stream.reset();
                                       link.reused ? dial(link) : fail(link, cause);
                                     }};
  link.stream =
      std::make_unique<net::Stream>(loop_, net::Address{link.node.host, link.node.link_port}, tls_,
                                    std::move(handlers), net::Stream::Limits{.message_bytes = 4 << 20});
}

void StatusLinks::send_request(Link& link) {
  if (!link.stream->is_open()) return;  // Its on_close follows.
  if (site::identifies(link.stream->peer(), link.node.role, link.node.name, revoked_serials_))
    return link.stream->send(encode(StatusRequest{}));
  link.reused ? dial(link) : fail(link, "it showed the wrong credential");
}

void StatusLinks::fail(Link& link, const std::string& cause) {
  link.answer = nlohmann::json{{"error", cause}};
  if (link.stream->is_open()) (*link.answer)["serial"] = link.stream->peer().serial;
  link.stream.reset();
}

}  // namespace meridian::node
