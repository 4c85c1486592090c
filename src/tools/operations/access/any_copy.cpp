#include "operations/access/any_copy.hpp"

#include "node/status_links.hpp"
#include "operations/access/credentials.hpp"
#include "operations/temporary_folder.hpp"
#include "site/folder.hpp"
#include "site/secrets.hpp"

namespace meridian::operations {

std::vector<nlohmann::json> query_any_copy(site::Site site, const std::vector<site::NodeSpec>& nodes) {
  const std::uint32_t epoch = std::exchange(site.revoked_serials, {}).epoch;
  std::vector<nlohmann::json> answers(nodes.size(), {{"error", "the folder has no usable credential"}});
  const auto ask_with = [&](const std::function<Credential()>& credential) {
    try {
      auto more = node::query_status(site, nodes, std::make_shared<net::Tls>(credential()));
      for (std::size_t i = 0; i < answers.size(); ++i) {
        if (answers[i].contains("error")) answers[i] = std::move(more[i]);
      }
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): a folder may have only one of the two.
    }
  };
  ask_with([&] { return site::user_credential(site); });
  std::optional<TemporaryFolder> scratch;
  ask_with([&] {
    // A kill may leave it behind, so it is a viewer's, and soon expires.
    const std::filesystem::path file = scratch.emplace("meridian-probe").path / "probe.pem";
    site::write_secret(file, load_holder(site.folder / site::authority_key_name)
                                 .issue(Role::viewer, "probe", "", wall_clock(), 10min, epoch)
                                 .pem);
    return Credential{site.folder / site::authority_name, file};
  });
  return answers;
}

}  // namespace meridian::operations
