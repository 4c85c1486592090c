// Decodes the binary feed of docs/reference/http.md, with the flows that the HTTP interface adds.

export enum Status {
  anchored,
  checked,
  unchecked,
  contested,
  unobservable,
}

const subjects = ["station", "channel", "zero injection", "branch", "breaker", "concentrator"] as const;
const verdicts = ["excluded", "flagged", "missing"] as const;

export interface Finding {
  subject: (typeof subjects)[number];
  verdict: (typeof verdicts)[number];
  reason: string;
  station: number;
  name: string;
}

export interface CellOutcome {
  cell: number;
  /** 0 if it was skipped. */
  version: number;
  digest: string;
  by: string;
  skipReason: string;
}

export interface Frequency {
  area: number;
  status: Status;
  hz: number;
  hzPerS: number;
}

/** One version of one timestamp's estimate, by row of the model's tables. NaN means no value. */
export interface Estimate {
  timeMs: number;
  version: number;
  digest: string;
  estimator: string;
  model: string;
  counts: number[];
  frequencies: Frequency[];
  /** The parts of areas that are split. One with no buses is the rest of its area. */
  islands: (Frequency & { buses: Int32Array })[];
  /** By branch. */
  taps: Map<number, { ratio: number; shiftDeg: number }>;
  /** By branch: the rows of its ends, if switches have moved one. Sections count on from the buses. */
  movedEnds: Map<number, number[]>;
  /** The rows of buses that switches join. Anyone may have forged what only SCADA reports. */
  couplers: { ends: number[]; isOnlyReported: boolean }[];
  findings: Finding[];
  /** Only on a site of several cells. A correction is then of one cell, and has only that one's rows. */
  cells: CellOutcome[];
  busNumbers: Int32Array;
  buses: {
    status: Uint8Array;
    vm: Float32Array;
    va: Float32Array;
    sigma: Uint16Array;
    bound: Uint16Array;
    looseBound: Uint16Array;
  };
  flows: { status: Uint8Array; mw: Float32Array; mvar: Float32Array };
}

export const statusOf = (byte: number): Status => byte & 0x7f;
/** A dead bus, or an open branch. */
export const isOut = (byte: number) => byte >= 0x80;
/** NaN for a row that the column lacks. */
export const widen = (topBits = 0x7fc0) => new Float32Array(Uint32Array.of(topBits << 16).buffer)[0];

const kinds = {
  welcome: 0x80,
  busList: 0x84,
  delivery: 0x85,
  flows: 0x90,
  cells: 0x95,
  looseBounds: 0x96,
  islands: 0x9c,
  taps: 0x9d,
  trueTaps: 0x9e,
  couplers: 0xb7,
  movedEnds: 0xbe,
};
const utf8 = new TextDecoder();

class Reader {
  private offset = 0;
  private readonly view: DataView;

  constructor(private readonly bytes: Uint8Array) {
    this.view = new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
  }

  private skip(size: number) {
    if (this.offset + size > this.bytes.length) throw new Error("a message is cut short");
    return (this.offset += size) - size;
  }

  u8 = () => this.view.getUint8(this.skip(1));
  u16 = () => this.view.getUint16(this.skip(2), true);
  u32 = () => this.view.getUint32(this.skip(4), true);
  i32 = () => this.view.getInt32(this.skip(4), true);
  i64 = () => Number(this.view.getBigInt64(this.skip(8), true));
  f32 = () => this.view.getFloat32(this.skip(4), true);
  copy = (size: number) => this.bytes.slice(this.skip(size), this.offset);
  text = () => utf8.decode(this.copy(this.u32()));
  digest = () => Array.from(this.copy(32), (byte) => byte.toString(16).padStart(2, "0")).join("");
  list = <Item>(read: () => Item) => Array.from({ length: this.u32() }, read);
  frequency = (): Frequency => ({ area: this.i32(), status: this.u8(), hz: this.f32(), hzPerS: this.f32() });
  u8s = () => this.copy(this.u32());
  u16s = () => new Uint16Array(this.copy(2 * this.u32()).buffer);
  i32s = () => new Int32Array(this.copy(4 * this.u32()).buffer);
  f32s = () => new Float32Array(this.copy(4 * this.u32()).buffer);
}

export class FeedDecoder {
  private buffer = new Uint8Array(1 << 16);
  private filled = 0;
  private framesPerSecond = 1;
  private reasons: string[] = [];
  private busNumbers = new Int32Array();
  private cells: CellOutcome[] = [];
  private looseBound = new Uint16Array();
  private islands: Estimate["islands"] = [];
  private taps: Estimate["taps"] = new Map();
  private awaitingFlows?: Omit<Estimate, "flows">;

  /** Returns the estimates that these bytes complete. */
  add(chunk: Uint8Array): Estimate[] {
    if (this.filled + chunk.length > this.buffer.length) {
      const larger = new Uint8Array(2 * (this.filled + chunk.length));
      larger.set(this.buffer.subarray(0, this.filled));
      this.buffer = larger;
    }
    this.buffer.set(chunk, this.filled);
    this.filled += chunk.length;

    const estimates: Estimate[] = [];
    const view = new DataView(this.buffer.buffer);
    let start = 0;
    while (start + 4 <= this.filled) {
      const end = start + 4 + view.getUint32(start, true);
      if (end > this.filled) break;
      this.decode(new Reader(this.buffer.subarray(start + 4, end)), estimates);
      start = end;
    }
    this.buffer.copyWithin(0, start, this.filled);
    this.filled -= start;
    return estimates;
  }

  private decode(read: Reader, estimates: Estimate[]) {
    const kind = read.u8();
    if (kind === kinds.welcome) {
      read.u32(); // The protocol.
      this.framesPerSecond = read.u32();
      read.copy(3 * 8); // Expected age, deadline and time.
      this.reasons = read.list(read.text);
    } else if (kind === kinds.busList) {
      this.busNumbers = read.i32s();
    } else if (kind === kinds.cells) {
      this.cells = read.list(() => ({
        cell: read.u16(),
        version: read.u32(),
        digest: read.digest(),
        by: read.text(),
        skipReason: read.text(),
      }));
    } else if (kind === kinds.looseBounds) {
      this.looseBound = read.u16s();
    } else if (kind === kinds.islands) {
      this.islands = read.list(() => ({ ...read.frequency(), buses: read.i32s() }));
    } else if (kind === kinds.taps || kind === kinds.trueTaps) {
      // The second kind comes later, and says where a tap stands whose impedance changes with it.
      const [branches, ratios, shifts] = [read.i32s(), read.f32s(), read.f32s()];
      branches.forEach((branch, row) => this.taps.set(branch, { ratio: ratios[row], shiftDeg: shifts[row] }));
    } else if (kind === kinds.delivery) {
      this.awaitingFlows = this.delivery(read);
      [this.cells, this.looseBound, this.islands, this.taps] = [[], new Uint16Array(), [], new Map()];
    } else if (kind === kinds.movedEnds) {
      const [branches, from, to] = [read.i32s(), read.i32s(), read.i32s()];
      branches.forEach((branch, row) => this.awaitingFlows?.movedEnds.set(branch, [from[row], to[row]]));
    } else if (kind === kinds.couplers && this.awaitingFlows) {
      this.awaitingFlows.couplers = read.list(() => ({
        ends: [read.i32(), read.i32()],
        isOnlyReported: read.u8() !== 0,
      }));
    } else if (kind === kinds.flows && this.awaitingFlows) {
      estimates.push({
        ...this.awaitingFlows,
        flows: { status: read.u8s(), mw: read.f32s(), mvar: read.f32s() },
      });
    }
  }

  /** Neighbouring cells name the same measurements. */
  private distinct(findings: Finding[]) {
    if (this.cells.length < 2) return findings;
    return [...new Map(findings.map((finding) => [Object.values(finding).join(), finding])).values()];
  }

  private delivery(read: Reader): Omit<Estimate, "flows"> {
    read.u8(); // The mark, which the version implies here.
    return {
      timeMs: (read.i64() / this.framesPerSecond) * 1000,
      version: read.u32(),
      digest: read.digest(),
      estimator: read.text(),
      model: read.digest(),
      counts: Array.from({ length: 5 }, read.u32),
      frequencies: read.list(read.frequency),
      islands: this.islands,
      taps: this.taps,
      movedEnds: new Map(),
      couplers: [],
      findings: this.distinct(
        read.list(() => ({
          subject: subjects[read.u8()],
          verdict: verdicts[read.u8()],
          reason: this.reasons[read.u8()],
          station: read.u16(),
          name: read.text(),
        })),
      ),
      buses: {
        status: read.u8s(),
        vm: read.f32s(),
        va: read.f32s(),
        sigma: read.u16s(),
        bound: read.u16s(),
        looseBound: this.looseBound,
      },
      cells: this.cells,
      busNumbers: this.busNumbers,
    };
  }
}
