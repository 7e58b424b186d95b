package curlew;

/**
 * A stamp with the counter value, the rate and the status.
 *
 * @param ratePpb the counter's frequency error, positive when it runs fast
 * @param isHoldover the answer is valid, but rests on no fresh quorum
 * @param isRouteCompensated an end of the interval rests on an assumption about the paths
 */
public record Reading(long counter, Stamp stamp, double ratePpb, double rateBoundPpb,
    boolean isHoldover, boolean isRouteCompensated) {}
