import { type FormEvent, useContext, useState, useSyncExternalStore } from "react";
import { amendAddress } from "../data/address";
import type { NamedSignal, Names } from "../data/answers";
import { angleBetween } from "../data/derived";
import { type Frequency, Status } from "../data/feed";
import { gateways, messageOf } from "../data/gateways";
import type { Picture } from "../data/grid";
import { useSignals } from "../data/signals";
import { amount, counted } from "../data/words";
import { signalNamed } from "../plots/traces";
import { Navigation, StatusBadge } from "./common";

const pairsKey = "meridian-angle-pairs-1";
const areasAtFirst = 6;

export function Frequencies({ picture: { grid, estimate } }: { picture: Picture }) {
  const { attend } = useContext(Navigation);
  const [showAll, setShowAll] = useState(false);
  const known = new Set(estimate.frequencies.map(({ area }) => area));
  const dark = grid.measuredAreas
    .filter((area) => !known.has(area))
    .sort((one, other) => one - other)
    .map((area) => ({ area, hz: NaN, hzPerS: NaN, status: Status.unobservable }));
  // Rounded, so that noise doesn't shuffle the rows.
  const deviation = ({ hz }: { hz: number }) => Math.round(20 * Math.abs(hz - middleHz)) || 0;
  const doubt = ({ status }: { status: Status }) => Number(status >= Status.contested);
  const middleHz = estimate.frequencies.map(({ hz }) => hz).sort((one, other) => one - other)[
    estimate.frequencies.length >> 1
  ];
  const split = (one: Frequency) => Number(estimate.islands.some(({ area }) => area === one.area));
  const measured = [...estimate.islands, ...estimate.frequencies.filter((one) => !split(one))].sort(
    (one, other) =>
      deviation(other) - deviation(one) || split(other) - split(one) || doubt(other) - doubt(one),
  );
  // However many areas are dark, the furthest off of the others stay in sight.
  const areas: (Frequency & { buses?: Int32Array })[] = showAll
    ? [...dark, ...measured]
    : [...dark.slice(0, Math.max(areasAtFirst / 2, areasAtFirst - measured.length)), ...measured].slice(
        0,
        areasAtFirst,
      );
  const hidden = dark.length + measured.length - areasAtFirst;
  return (
    <section id="frequencies">
      <h2>
        Frequency by area{" "}
        <small>
          {dark.length > 0 && `${dark.length} dark · `}nominal {grid.tables.nominal_hz} Hz
        </small>
      </h2>
      <table>
        <tbody>
          {areas.map(({ area, hz, hzPerS, status, buses }) => (
            <tr key={`${area} ${buses?.[0]}`}>
              <td>
                {buses?.length ? (
                  <button
                    className="link"
                    title={counted(buses.length, "bus", "buses")}
                    onClick={() =>
                      attend({
                        subjects: Array.from(buses, (key) => ({ kind: "bus", key }) as const).filter(
                          (bus) => grid.rowOf(bus) !== undefined,
                        ),
                        closeUp: true,
                      })
                    }
                  >
                    Area {area} island at bus {grid.label(buses[0])}
                  </button>
                ) : (
                  `Area ${area}${buses ? " rest" : ""}`
                )}
              </td>
              <td className="number">{amount(hz, 3, " Hz")}</td>
              <td className="number">{amount(hzPerS, 3, " Hz/s")}</td>
              <td>
                <StatusBadge status={status} />
              </td>
            </tr>
          ))}
        </tbody>
      </table>
      {hidden > 0 && (
        <button className="link" onClick={() => setShowAll(!showAll)}>
          {showAll ? "Show fewer" : `Show ${hidden} more, none further off`}
        </button>
      )}
    </section>
  );
}

const storedPairs = () => localStorage.getItem(pairsKey) ?? "[]";

function watchStorage(listener: () => void) {
  addEventListener("storage", listener);
  return () => removeEventListener("storage", listener);
}

/** Other tabs share the list, so each edit starts from what is stored. The browser tells only those tabs. */
function editPairs(without: number[], added: number[][]) {
  const kept = (JSON.parse(storedPairs()) as number[][]).filter((pair) => pair.join() !== without.join());
  localStorage.setItem(pairsKey, JSON.stringify([...kept, ...added]));
  dispatchEvent(new Event("storage"));
}

/** This browser's own pairs, and then the site's. An operator's pair is the browser's until the site has it. */
export function AnglePairs({ picture, mayStore }: { picture: Picture; mayStore: boolean }) {
  const own: number[][] = JSON.parse(useSyncExternalStore(watchStorage, storedPairs));
  const [text, setText] = useState("");
  const [failure, setFailure] = useState("");
  const [edits, setEdits] = useState(0);
  const { signals, failure: unread } = useSignals(edits);
  const labelOf = (pair: number[]) => pair.map((bus) => picture.grid.label(bus)).join(" less ");
  const pairOf = ({ bus, to_bus }: NamedSignal) => [bus ?? -1, to_bus ?? -1];
  const stored = signals.filter(({ kind }) => kind === "angle");
  const isStored = (pair: number[]) => stored.some((signal) => pairOf(signal).join() === pair.join());
  const rows: { pair: number[]; name?: string }[] = [
    ...own.filter((pair) => !isStored(pair)).map((pair) => ({ pair })),
    ...stored.map((signal) => ({ pair: pairOf(signal), name: signal.name })),
  ];
  const change = async (request: object, pair: number[]) => {
    try {
      await gateways.change(request);
    } catch (error) {
      return setFailure(`The site didn't take that: ${messageOf(error)}.`);
    }
    editPairs(pair, []);
    setEdits((count) => count + 1);
    setFailure("");
  };
  const add = async (event: FormEvent) => {
    event.preventDefault();
    let pair =
      /^\s*(?:bus(?:es)?\s*)?(\d+)(?:[\s,;/-]|and|to|less|bus)+(\d+)\s*$/i.exec(text)?.slice(1).map(Number) ??
      [];
    try {
      if (pair.length === 0 && text.split(",").length === 2)
        pair = (await gateways.get<Names>("names", { buses: text }, new AbortController().signal)).buses.map(
          ({ bus }) => bus,
        );
    } catch (error) {
      return setFailure(`That isn't a pair: ${(error as Error).message}.`);
    }
    const unknown = pair.find((key) => picture.grid.rowOf({ kind: "bus", key }) === undefined);
    if (pair.length !== 2) return setFailure("Give two bus numbers, or two names with a comma between them.");
    if (pair[0] === pair[1]) return setFailure("Give two different buses.");
    if (unknown !== undefined) return setFailure(`The model has no bus ${unknown}.`);
    const name = labelOf(pair)
      .replace(/[,"\\]/g, " ")
      .trim();
    setText("");
    setFailure("");
    if (isStored(pair)) return;
    editPairs(pair, [pair]);
    if (mayStore) await change({ action: "add_angle", name, bus: pair[0], to_bus: pair[1] }, pair);
  };
  return (
    <section id="angles">
      <h2>Angle differences</h2>
      <table>
        <tbody>
          {rows.map(({ pair, name }, position) => {
            const { degrees, status, apart } = angleBetween(picture, pair[0], pair[1]);
            return (
              <tr key={position}>
                <td title={name ? labelOf(pair) : "Kept only in this browser"}>
                  {name ? (
                    <button
                      className="link"
                      onClick={() => amendAddress({ signal: [signalNamed(name)] }, "#plots")}
                    >
                      {name}
                    </button>
                  ) : (
                    labelOf(pair)
                  )}
                </td>
                <td className="number">{amount(degrees, 2, "°")}</td>
                <td>{apart ? <b className="warning">grid split</b> : <StatusBadge status={status} />}</td>
                <td>
                  {(mayStore || !name) && (
                    <button
                      className="link"
                      onClick={() =>
                        name ? change({ action: "remove_signal", name }, pair) : editPairs(pair, [])
                      }
                    >
                      Remove
                    </button>
                  )}
                </td>
              </tr>
            );
          })}
        </tbody>
      </table>
      <form className="actions" onSubmit={add}>
        <input
          placeholder="Two buses"
          title="Two numbers, or two names with a comma between them"
          value={text}
          onChange={(event) => setText(event.target.value)}
        />
        <button>Add</button>
      </form>
      {unread && <p className="quiet">The site's pairs may be out of date: {unread}.</p>}
      {failure && <p className="warning">{failure}</p>}
    </section>
  );
}
