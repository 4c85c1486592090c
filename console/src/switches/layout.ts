// Draws a substation from its nodes and switches alone. The bus bars of a voltage level lie above each other, and
// its bays hang from them side by side.

import type { SubstationNode, TopologyPoint } from "../data/answers";

/** In columns and rows. */
export interface Place {
  x: number;
  y: number;
}

/** A switch, branch or shunt, which hangs from its node and ends one row below `y`. */
export interface Drop extends Place {
  point: TopologyPoint;
  from: SubstationNode;
  fromPlace: Place;
  to?: SubstationNode;
  /** If it closes a loop: where its far node was drawn already. */
  loopsTo?: Place;
}

export interface Level {
  kv: number;
  /** Each is in the row of its place here. */
  bars: SubstationNode[];
  drops: Drop[];
  columns: number;
  rows: number;
}

interface Branching {
  point: TopologyPoint;
  to?: SubstationNode;
  closesLoop?: boolean;
}

/** Breadth first, so that each node hangs from its nearest bar. A ring with no bar hangs from one of its nodes. */
function growTrees(nodes: SubstationNode[], points: TopologyPoint[]) {
  const byNumber = new Map(nodes.map((node) => [node.number, node]));
  const below = new Map<SubstationNode, Branching[]>();
  const drawn = new Set<TopologyPoint>();
  const grow = (queue: SubstationNode[]) => {
    for (const node of queue) below.set(node, []);
    for (const node of queue) {
      for (const point of points) {
        if (![point.from, point.to].includes(node.number) || drawn.has(point)) continue;
        const to = point.kind === "switch" ? byNumber.get(point.from + point.to - node.number) : undefined;
        below.get(node)!.push({ point, to, closesLoop: to && below.has(to) });
        if (to) drawn.add(point);
        if (!to || below.has(to)) continue;
        below.set(to, []);
        queue.push(to);
      }
    }
  };
  const roots = nodes.filter((node) => node.bus_bar);
  grow([...roots]);
  for (const node of nodes) {
    if (below.has(node)) continue;
    roots.push(node);
    grow([node]);
  }
  return { roots, below };
}

/** For each node, the first that it is joined to by anything but a bar. */
function baysOf(nodes: SubstationNode[], points: TopologyPoint[]) {
  const bays = new Map(nodes.filter((node) => !node.bus_bar).map(({ number }) => [number, number]));
  for (const { kind, from, to } of points) {
    if (kind !== "switch" || !bays.has(from) || !bays.has(to)) continue;
    const both = [bays.get(from)!, bays.get(to)!];
    for (const [number, bay] of bays) if (both.includes(bay)) bays.set(number, Math.min(...both));
  }
  return bays;
}

function layOutLevel(kv: number, nodes: SubstationNode[], points: TopologyPoint[]): Level {
  const { roots, below } = growTrees(nodes, points);
  const bays = baysOf(nodes, points);
  const bars = roots.filter((node) => node.bus_bar);
  const places = new Map<SubstationNode, Place>();
  const drops: (Drop & Branching)[] = [];
  let columns = 0;
  const hang = (from: SubstationNode, branching: Branching, y: number) => {
    const x = columns;
    if (from.bus_bar || !places.has(from)) places.set(from, { x, y: from.bus_bar ? bars.indexOf(from) : y });
    drops.push({ ...branching, from, fromPlace: places.get(from)!, x, y });
    const { to, closesLoop } = branching;
    const further = to && !closesLoop ? below.get(to)! : [];
    if (to && !closesLoop) places.set(to, { x, y: y + 1 });
    for (const next of further) hang(to!, next, y + 1);
    if (further.length === 0) columns++;
  };
  const bayOf = (from: SubstationNode, { to }: Branching) =>
    bays.get(from.number) ?? bays.get(to?.number ?? -1) ?? -1;
  const tops = roots.flatMap((root) => below.get(root)!.map((branching) => [root, branching] as const));
  for (const [root, branching] of tops.sort((one, other) => bayOf(...one) - bayOf(...other)))
    hang(root, branching, Math.max(0, bars.length - 0.7));
  for (const drop of drops.filter(({ closesLoop }) => closesLoop))
    drop.loopsTo = drop.to!.bus_bar ? { x: drop.x - 0.2, y: bars.indexOf(drop.to!) } : places.get(drop.to!);
  return { kv, bars, drops, columns, rows: Math.max(bars.length, ...drops.map(({ y }) => y + 1)) };
}

/** From the highest voltage down. */
export function layOut(nodes: SubstationNode[], points: TopologyPoint[]): Level[] {
  const drawable = points.filter(({ kind }) => kind !== "tap");
  return [...new Set(nodes.map(({ kv }) => kv))]
    .sort((one, other) => other - one)
    .map((level) =>
      layOutLevel(
        level,
        nodes.filter(({ kv }) => kv === level),
        drawable,
      ),
    );
}
