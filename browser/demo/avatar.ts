import type { Site } from "../src/index.js";

/** In meters from the first site, which is the origin of the game's world. */
export interface Vector {
  east: number;
  north: number;
}

const metersPerDegree = 111_195;
const ridingSpeedMPerS = 20;
const moveType = 1;
const tapType = 2;

/** The player's position, and the inputs of the bundled game. */
export class Avatar {
  position: Vector = { east: 0, north: 0 };
  velocity: Vector = { east: 0, north: 0 };
  #destinationIndex = 0;
  readonly #origin: Site;
  readonly #metersPerLongitudeDegree: number;

  constructor(readonly sites: Site[]) {
    this.#origin = this.#getSite(0);
    this.#metersPerLongitudeDegree = metersPerDegree * Math.cos((this.#origin.latitude * Math.PI) / 180);
  }

  get isRiding(): boolean {
    return this.velocity.east !== 0 || this.velocity.north !== 0;
  }

  /** The site of the current ride, or else of the next one. */
  get destination(): Site {
    return this.#getSite(this.#destinationIndex + (this.isRiding ? 0 : 1));
  }

  get geoPosition(): [latitude: number, longitude: number] {
    return [
      this.#origin.latitude + this.position.north / metersPerDegree,
      this.#origin.longitude + this.position.east / this.#metersPerLongitudeDegree,
    ];
  }

  locateSite(site: Site): Vector {
    return {
      east: (site.longitude - this.#origin.longitude) * this.#metersPerLongitudeDegree,
      north: (site.latitude - this.#origin.latitude) * metersPerDegree,
    };
  }

  rideToNextSite(): void {
    ++this.#destinationIndex;
    this.advance(0);
  }

  advance(intervalS: number): void {
    const destination = this.locateSite(this.#getSite(this.#destinationIndex));
    const [east, north] = [destination.east - this.position.east, destination.north - this.position.north];
    const remainingS = Math.hypot(east, north) / ridingSpeedMPerS;
    if (remainingS <= intervalS) {
      this.position = destination;
      this.velocity = { east: 0, north: 0 };
    } else {
      this.velocity = { east: east / remainingS, north: north / remainingS };
      this.position.east += this.velocity.east * intervalS;
      this.position.north += this.velocity.north * intervalS;
    }
  }

  encodeMove(): Uint8Array {
    const payload = new DataView(new ArrayBuffer(13));
    payload.setUint8(0, moveType);
    payload.setInt32(1, 100 * this.position.east, true);
    payload.setInt32(5, 100 * this.position.north, true);
    payload.setInt16(9, 100 * this.velocity.east, true);
    payload.setInt16(11, 100 * this.velocity.north, true);
    return new Uint8Array(payload.buffer);
  }

  #getSite(index: number): Site {
    const site = this.sites[index % this.sites.length];
    if (site === undefined) {
      throw new RangeError("sites is empty");
    }
    return site;
  }
}

export function encodeTap(yawDegrees: number): Uint8Array {
  const yaw = Math.round((yawDegrees * 65536) / 360);
  return Uint8Array.of(tapType, yaw, yaw >> 8);
}
