/** In meters from the origin of the tests' city. */
export interface Position {
  eastM: number;
  northM: number;
}

const metersPerDegree = 111_195;

/** The origin is near the equator, where the two axes have the same scale. */
export function toGeoPosition({ eastM, northM }: Position): { latitude: number; longitude: number } {
  return { latitude: 1.3 + northM / metersPerDegree, longitude: 103.8 + eastM / metersPerDegree };
}
