import type { SubstationNode, TopologyPoint } from "../data/answers";
import { madeUpNumberLeast } from "../data/grid";
import { type Drop, layOut } from "./layout";

const [columnWidth, rowHeight, margin] = [132, 56, 32];
const loopSag = 14;
const busColours = ["#7cc4ff", "#3fc9ac", "#b9a2ff", "#ff7ab8", "#e8e46a"];
const labelLettersMax = 15;

export const stateOf = ({ closed, position, ratio, quality }: TopologyPoint) => {
  const state = closed === undefined ? String(position ?? ratio) : closed ? "closed" : "open";
  return quality === "invalid" ? `unknown, taken as ${state}` : state;
};

/** Nodes that closed switches join are one bus, and have one colour. */
export function Diagram({ nodes, points }: { nodes: SubstationNode[]; points: TopologyPoint[] }) {
  return (
    <div id="diagram">
      {layOut(nodes, points).map(({ kv, bars, drops, columns, rows }) => {
        const buses = [...new Set(nodes.filter((node) => node.kv === kv).flatMap(({ bus }) => bus ?? []))];
        const colourOfBus = (bus: number | null) =>
          bus === null ? "var(--quiet)" : busColours[buses.indexOf(bus) % busColours.length];
        const width = Math.max(2, columns) * columnWidth;
        return (
          <figure key={kv}>
            <figcaption>
              {kv} kV
              {buses.map((bus) => (
                <span key={bus} style={{ color: colourOfBus(bus) }}>
                  {" "}
                  ■ bus{" "}
                  {bus < madeUpNumberLeast ? bus : (nodes.find(({ number }) => number === bus)?.name ?? bus)}
                </span>
              ))}
            </figcaption>
            <svg width={width + 2 * margin} height={rows * rowHeight + 2 * margin}>
              <g transform={`translate(${margin} ${margin})`}>
                {bars.map((bar, row) => (
                  <g
                    key={bar.number}
                    color={colourOfBus(bar.bus)}
                    transform={`translate(0 ${row * rowHeight})`}
                  >
                    <path className="bar" d={`M${-margin},0H${width}`} />
                    <text x={8} y={-9}>
                      {bar.name}
                    </text>
                  </g>
                ))}
                {drops.map((drop, place) => (
                  <Device key={place} {...{ drop, colourOfBus }} />
                ))}
              </g>
            </svg>
          </figure>
        );
      })}
    </div>
  );
}

/** A breaker is a square, which is filled if it is closed. Any other switch is a blade. */
function symbolOf({ kind, type, closed }: TopologyPoint) {
  if (kind === "shunt") return "M-9,-9h18M-9,-3h18";
  if (kind === "branch") return "M-7,-9h14l-7,16z";
  if (type === "breaker") return "M-9,-9h18v18h-18z";
  return closed ? "M-5,-9h10M0,-9v18" : "M-5,-9h10M10,-7L0,9";
}

/** It comes to a node from the side, clear of what hangs there. */
function loopOf({ x, y, to, loopsTo }: Drop) {
  if (!loopsTo) return "";
  const [toX, toY] = [loopsTo.x * columnWidth, loopsTo.y * rowHeight];
  if (to?.bus_bar) return `H${toX}V${toY}`;
  const side = toX + (Math.sign(x - loopsTo.x || 1) * columnWidth) / 4;
  return `C${(x * columnWidth + side) / 2},${(y + 1) * rowHeight + loopSag} ${side},${(y + 1) * rowHeight + loopSag} ${side},${toY + loopSag}L${toX},${toY}`;
}

function Device({ drop, colourOfBus }: { drop: Drop; colourOfBus: (bus: number | null) => string }) {
  const { point, from, fromPlace, to, loopsTo } = drop;
  const [x, middle, end] = [drop.x * columnWidth, (drop.y + 0.5) * rowHeight, (drop.y + 1) * rowHeight];
  const [fromX, fromY] = [fromPlace.x * columnWidth, fromPlace.y * rowHeight];
  const name = point.name || point.id || "";
  return (
    <g className={`${stateOf(point)} quality-${point.quality}`} data-kind={point.type ?? point.kind}>
      <title>{`${name}: ${stateOf(point)}`}</title>
      <g color={colourOfBus(from.bus)}>
        <path d={`M${fromX},${fromY}H${x}V${middle - 9}`} />
        <circle cx={fromX} cy={fromY} r={from.bus_bar ? 5 : 2.5} />
      </g>
      {to && (
        <g color={colourOfBus(to.bus)}>
          <path d={`M${x},${middle + 9}V${end}${loopOf(drop)}`} />
          {loopsTo && <circle cx={loopsTo.x * columnWidth} cy={loopsTo.y * rowHeight} r={4} />}
        </g>
      )}
      <path className="symbol" transform={`translate(${x} ${middle})`} d={symbolOf(point)} />
      <text x={x + 14} y={middle + 4}>
        {point.quality !== "good" && "? "}
        {name.length > labelLettersMax ? `…${name.slice(1 - labelLettersMax)}` : name}
      </text>
    </g>
  );
}
