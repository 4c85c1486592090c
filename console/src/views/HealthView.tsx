import { memo } from "react";
import type { NodeStatus } from "../data/answers";
import { gateways } from "../data/gateways";
import type { Picture } from "../data/grid";
import { useAnswer } from "../data/useAnswer";
import { amount, counted, whole } from "../data/words";
import { Facts, Findings } from "../panels/common";

const devicesShownMax = 50;
const roles = {
  estimator: "Estimators",
  store: "Stores",
  gateway: "Gateways",
  concentrator: "Concentrators",
};

export const HealthView = memo(function HealthView({ picture }: { picture?: Picture }) {
  const { answer, failure } = useAnswer(
    "",
    (signal) => gateways.get<{ nodes: NodeStatus[] }>("status", {}, signal),
    3000,
  );
  const withRole = (role: string) => answer?.nodes.filter((node) => node.role === role) ?? [];
  const accused = picture?.estimate.findings.flatMap((one) =>
    one.subject === "concentrator" ? one.name : [],
  );
  return (
    <>
      <div className="health">
        {failure && <p className="message warning">The nodes' health is unknown: {failure}</p>}
        {answer && <Copies stores={withRole("store")} />}
        {answer &&
          Object.entries(roles).map(([role, title]) => (
            <section key={role}>
              <h2>
                {title}
                <small>
                  {withRole(role).filter((node) => node.ready).length} of {withRole(role).length} ready
                </small>
              </h2>
              <div className="nodes">
                {withRole(role).map((node) => (
                  <NodeTile key={node.name} node={node} accused={!!accused?.includes(node.name)} />
                ))}
              </div>
            </section>
          ))}
      </div>
      {picture && <Stations picture={picture} concentrators={withRole("concentrator")} />}
    </>
  );
});

function Copies({ stores }: { stores: NodeStatus[] }) {
  const answering = stores.filter((store) => store.up);
  const short = answering.filter((store) => !store.detail.three_copies).map((store) => store.name);
  const whole = answering.length >= 3 && short.length === 0;
  return (
    <div id="copies" className={whole ? "good" : "alarm"}>
      {whole ? "✓ The archive has its three copies" : "✕ The archive may lack its three copies"}
      <small>
        {answering.length} of {stores.length} stores answer.{" "}
        {short.length > 0 && `In doubt: ${short.join(", ")}.`}
      </small>
    </div>
  );
}

function describe({ role, detail }: NodeStatus) {
  const gigabytes = (bytes = NaN) => amount(bytes / 1e9, 1, " GB");
  if (role === "estimator") return `solves in ${amount(detail.solve_ms, 1, " ms")}`;
  if (role === "store") return `${gigabytes(detail.disk_bytes)} used, ${gigabytes(detail.room_bytes)} free`;
  if (role === "gateway") return counted(detail.subscribers ?? 0, "subscriber");
  return `${detail.stations_on_time ?? 0} of ${detail.stations ?? 0} on time`;
}

function stateOf(
  { banned, up, draining, ready, detail }: NodeStatus,
  accused: boolean,
): [look: string, words: string] {
  if (banned) return ["alarm", "✕ banned"];
  if (!up) return ["alarm", "✕ down"];
  if (accused) return ["alarm", "✕ its copies differ"];
  if (draining) return ["warning", "▲ draining"];
  if (detail.accepting === false) return ["warning", "▲ takes no writes"];
  if (detail.caught_up === false) return ["warning", "▲ catching up"];
  return ready ? ["ready", "✓ ready"] : ["warning", `▲ ${detail.state ?? "not ready"}`];
}

function NodeTile({ node, accused }: { node: NodeStatus; accused: boolean }) {
  const [look, words] = stateOf(node, accused);
  return (
    <div className={`node ${look}`} data-node={node.name} title={`On ${node.machine}`}>
      <b>{node.name}</b>
      <span>{words}</span>
      <small>{node.up ? describe(node) : node.detail.error}</small>
    </div>
  );
}

function Stations({
  picture: { grid, estimate },
  concentrators,
}: {
  picture: Picture;
  concentrators: NodeStatus[];
}) {
  const devices = concentrators.flatMap(({ name, detail }) =>
    (detail.troubled_devices ?? []).map(
      ({ stations, cause }) => `${name} can't read station ${stations.join(", ")}: ${cause}.`,
    ),
  );
  const findings = estimate.findings.filter(({ station, reason }) => station !== 0 && reason !== "not due");
  const stationsIn = (some: typeof findings) => new Set(some.map(({ station }) => station)).size;
  const judged = (verdict: string) =>
    whole(stationsIn(findings.filter((finding) => finding.verdict === verdict)));
  return (
    <aside>
      <section id="stations">
        <h2>Stations</h2>
        <Facts
          facts={{
            All: whole(grid.stations.id.length),
            Signed: whole(grid.stations.signed.filter(Boolean).length),
            "Without fault": whole(grid.stations.id.length - stationsIn(findings)),
            Missing: judged("missing"),
            Excluded: judged("excluded"),
            Flagged: judged("flagged"),
          }}
        />
        <Findings grid={grid} findings={findings} most={200} />
      </section>
      {devices.length > 0 && (
        <section id="devices">
          <h2>
            Plain devices <small>{counted(devices.length, "path")} down</small>
          </h2>
          <ul className="findings">
            {devices.slice(0, devicesShownMax).map((words) => (
              <li key={words} className="missing">
                {words}
              </li>
            ))}
          </ul>
        </section>
      )}
    </aside>
  );
}
