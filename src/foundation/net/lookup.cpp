#include "net/lookup.hpp"

#include <arpa/inet.h>
#include <netdb.h>
#include <resolv.h>

#include <map>
#include <system_error>

namespace meridian::net {
namespace {

constexpr Duration fresh_answer_patience = 200ms;

// The resolver reports only the last of its sources, and only one of the forms that the search list gives a
// name. So its "no such name" may hide an outage, and each form is asked by itself.
bool is_denied_by_a_name_server(const std::string& host) {
  struct __res_state resolver{};
  if (res_ninit(&resolver) != 0) return false;
  const auto is_denied_in = [&](const char* domain) {
    std::array<unsigned char, NS_PACKETSZ> answer{};
    return res_nquerydomain(&resolver, host.c_str(), domain, ns_c_in, ns_t_a, answer.data(), answer.size()) <
               0 &&
           (resolver.res_h_errno == HOST_NOT_FOUND || resolver.res_h_errno == NO_DATA);
  };
  bool is_denied = is_denied_in(nullptr);
  for (const char* domain : resolver.dnsrch) {
    if (domain == nullptr || host.ends_with('.')) break;
    is_denied = is_denied && (std::string_view(domain) == "." || is_denied_in(domain));
  }
  // The state lists only the first six domains, and the resolver may know more.
  is_denied &= resolver.dnsrch[MAXDNSRCH - 1] == nullptr;
  res_nclose(&resolver);
  return is_denied;
}

}  // namespace

// The C library's resolver is the only one that knows all of a machine's sources of names. It blocks, and
// can't be cancelled. So each name that is being looked up has one thread, which all its look-ups share and
// nobody joins.
class Lookup::Names {
 public:
  // Never destroyed, as those threads may outlast main().
  static Names& instance() {
    static auto* const names = new Names;
    return *names;
  }

  // Returns the last known address.
  std::optional<in_addr> add(Lookup& lookup) {
    const std::scoped_lock lock(mutex_);
    Name& name = names_[lookup.address_.host];
    name.waiting.emplace(&lookup, lookup.alive_);
    if (!std::exchange(name.is_asked, true)) {
      try {
        std::thread([this, host = lookup.address_.host] { ask(host); }).detach();
      } catch (const std::system_error& error) {
        answer(name, fmt::format("can't look up {}: {}", lookup.address_.host, error.what()));
      }
    }
    return name.known;
  }

  void remember(const std::string& host, in_addr known) {
    const std::scoped_lock lock(mutex_);
    names_[host].known = known;
  }

  void remove(Lookup& lookup) {
    const std::scoped_lock lock(mutex_);
    if (const auto name = names_.find(lookup.address_.host); name != names_.end())
      name->second.waiting.erase(&lookup);
  }

 private:
  struct Name {
    bool is_asked = false;
    std::optional<in_addr> known;
    std::map<Lookup*, std::weak_ptr<Lookup*>> waiting;
  };

  bool is_known(const std::string& host) {
    const std::scoped_lock lock(mutex_);
    return names_[host].known.has_value();
  }

  void ask(const std::string& host) {
    name_thread("lookup");
    set_precedence(Precedence::connecting);
    std::optional<in_addr> found;
    std::string failure;
    try {
      found = resolve({host}).sin_addr;
    } catch (const Error& error) {
      failure = error.what();
    }
    const bool is_deleted = !found && is_known(host) && is_denied_by_a_name_server(host);
    const std::scoped_lock lock(mutex_);
    Name& name = names_[host];
    if (found || is_deleted) name.known = found;
    answer(name, failure);
  }

  // Under the lock, which keeps each waiting look-up, and so its loop, alive.
  static void answer(Name& name, const std::string& failure) {
    name.is_asked = false;
    for (const auto& [lookup, alive] : std::exchange(name.waiting, {})) {
      lookup->loop_.post([alive, host = name.known, failure] {
        if (const auto waiting = alive.lock()) (*waiting)->finish(host, failure);
      });
    }
  }

  std::mutex mutex_;
  std::map<std::string, Name> names_;
};

Lookup::Lookup(Loop& loop, Address address, Done done)
    : loop_(loop),
      address_(std::move(address)),
      done_(std::move(done)),
      use_known_(loop, [this] { finish(known_, ""); }),
      alive_(std::make_shared<Lookup*>(this)) {
  const bool numeric = inet_pton(AF_INET, address_.host.c_str(), &known_.emplace()) == 1;
  if (!numeric) known_ = Names::instance().add(*this);
  if (known_) use_known_.start_in(numeric ? 0ms : fresh_answer_patience);
}

Lookup::~Lookup() { Names::instance().remove(*this); }

void Lookup::remember(const std::string& host, const std::string& number) {
  if (in_addr known{}; inet_pton(AF_INET, number.c_str(), &known) == 1)
    Names::instance().remember(host, known);
}

void Lookup::finish(std::optional<in_addr> host, const std::string& failure) {
  alive_.reset();
  use_known_.stop();
  const Done done = std::move(done_);
  if (!host) return done(std::nullopt, failure);
  done(Endpoint{.sin_family = AF_INET, .sin_port = htons(address_.port), .sin_addr = *host}, "");
}

}  // namespace meridian::net
