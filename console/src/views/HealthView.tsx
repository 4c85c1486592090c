import { memo } from "react";
import type { Incident, NodeStatus } from "../data/answers";
import { gateways } from "../data/gateways";
import type { Picture } from "../data/grid";
import { useAnswer } from "../data/useAnswer";
import { amount, counted, whole } from "../data/words";
import { Facts, Findings } from "../panels/common";
import { LostCells } from "../panels/Counts";

const devicesShownMax = 50;
const roles = {
  estimator: "Estimators",
  store: "Stores",
  gateway: "Gateways",
  concentrator: "Concentrators",
};

export const HealthView = memo(function HealthView(props: { picture?: Picture; incidents?: Incident[] }) {
  const { picture, incidents = [] } = props;
  const { answer, failure } = useAnswer(
    "",
    (signal) => gateways.get<{ nodes: NodeStatus[] }>("status", {}, signal),
    3000,
  );
  const withRole = (role: string) => answer?.nodes.filter((node) => node.role === role) ?? [];
  const cells = [...new Set(withRole("estimator").map(({ cell }) => cell))];
  const groups = Object.entries(roles).flatMap(([role, title]) =>
    role === "estimator" && cells.length > 1
      ? cells.map((cell) => ({
          title: `${title} of cell ${cell}`,
          nodes: withRole(role).filter((node) => node.cell === cell),
        }))
      : { title, nodes: withRole(role) },
  );
  const cellLost = !!picture?.estimate.cells.some(({ version }) => version === 0);
  // An incident outlasts the timestamps at which too few copies came to show anything.
  const chargeOf = (name: string) =>
    incidents.some(({ open, others }) => open && others.includes(name))
      ? "concentrator disagrees"
      : picture?.estimate.findings.find((one) => one.subject === "concentrator" && one.name === name)?.reason;
  return (
    <>
      <div className="health">
        {failure && <p className="message warning">The nodes' health is unknown: {failure}</p>}
        {picture && <LostCells picture={picture} />}
        {answer && <Copies stores={withRole("store")} />}
        {answer &&
          groups.map(({ title, nodes }) => (
            <section key={title}>
              <h2>
                {title}
                <small>
                  {nodes.filter((node) => node.ready).length} of {nodes.length} ready
                </small>
              </h2>
              <div className="nodes">
                {nodes.map((node) => (
                  <NodeTile key={node.name} node={node} charge={chargeOf(node.name)} cellLost={cellLost} />
                ))}
              </div>
            </section>
          ))}
      </div>
      <aside>
        {picture && <Stations picture={picture} />}
        <Devices concentrators={withRole("concentrator")} />
      </aside>
    </>
  );
});

/** A store that can't vouch for three copies is only the messenger: the cause is one that is down or behind. */
function Copies({ stores }: { stores: NodeStatus[] }) {
  const answering = stores.filter((store) => store.up);
  const whole = answering.length >= 3 && answering.every((store) => store.detail.three_copies);
  const causes = Object.entries({
    Down: stores.filter(({ up }) => !up),
    "Catching up": answering.filter(({ detail }) => detail.caught_up === false),
    "Taking no writes": answering.filter(({ detail }) => detail.accepting === false),
    "With damaged blocks": answering.filter(({ detail }) => detail.damaged_blocks),
  }).flatMap(([cause, some]) =>
    some.length > 0 ? `${cause}: ${some.map(({ name }) => name).join(", ")}. ` : [],
  );
  return (
    <div id="copies" className={whole ? "good" : "alarm"}>
      {whole ? "✓ The archive has its three copies" : "✕ The archive may lack its three copies"}
      <small>
        {answering.length} of {stores.length} stores answer. {causes}
        {!whole && answering.length >= 3 && "Those that answer are comparing and restoring copies."}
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
  { role, banned, up, draining, ready, detail }: NodeStatus,
  charge: string | undefined,
  cellLost: boolean,
): [look: string, words: string] {
  if (banned) return ["alarm", "✕ banned"];
  if (!up) return ["alarm", "✕ down"];
  if (charge === "copies differ") return ["warning", "▲ it or another is wrong"];
  if (charge) return ["alarm", "✕ its copies differ"];
  if (draining) return ["warning", "▲ draining"];
  if (detail.accepting === false) return ["warning", "▲ takes no writes"];
  if (detail.caught_up === false) return ["warning", "▲ catching up"];
  if (!ready && role === "gateway" && cellLost) return ["warning", "▲ waits for a cell"];
  return ready ? ["ready", "✓ ready"] : ["warning", `▲ ${detail.state ?? "not ready"}`];
}

function NodeTile({ node, charge, cellLost }: { node: NodeStatus; charge?: string; cellLost: boolean }) {
  const [look, words] = stateOf(node, charge, cellLost);
  return (
    <div className={`node ${look}`} data-node={node.name} title={`On ${node.machine}`}>
      <b>{node.name}</b>
      <span>{words}</span>
      <small>{node.up ? describe(node) : node.detail.error}</small>
    </div>
  );
}

function Stations({ picture: { grid, estimate } }: { picture: Picture }) {
  const findings = estimate.findings.filter(({ station, reason }) => station !== 0 && reason !== "not due");
  const stationsIn = (some: typeof findings) => new Set(some.map(({ station }) => station)).size;
  const judged = (verdict: string) =>
    whole(stationsIn(findings.filter((finding) => finding.verdict === verdict)));
  return (
    <section id="stations">
      <h2>Stations</h2>
      <Facts
        facts={{
          All: whole(grid.stations.id.length),
          Signed: whole(grid.stations.signed.filter(Boolean).length),
          "Without fault": estimate.cells.some(({ version }) => version === 0)
            ? "unknown"
            : whole(grid.stations.id.length - stationsIn(findings)),
          Missing: judged("missing"),
          Excluded: judged("excluded"),
          Flagged: judged("flagged"),
        }}
      />
      <Findings grid={grid} findings={findings} most={200} />
    </section>
  );
}

/** It needs no estimate, as there is none until some device is read. */
function Devices({ concentrators }: { concentrators: NodeStatus[] }) {
  const devices = concentrators.flatMap(({ name, detail }) =>
    (detail.troubled_devices ?? []).map(
      ({ stations, cause }) => `${name} can't read station ${stations.join(", ")}: ${cause}.`,
    ),
  );
  if (devices.length === 0) return null;
  return (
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
  );
}
