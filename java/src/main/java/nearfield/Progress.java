package nearfield;

import java.util.OptionalDouble;

/**
 * A sign that an execution is advancing.
 *
 * @param fraction the completed fraction, from 0 to 1, if the function reports one
 */
public record Progress(OptionalDouble fraction) {}
