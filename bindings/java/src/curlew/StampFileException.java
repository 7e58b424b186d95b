package curlew;

import java.nio.file.FileSystemException;
import java.nio.file.Path;

/** A failure of a {@link StampWriter}. */
public final class StampFileException extends FileSystemException {
  private static final long serialVersionUID = 1;

  private final int errorNumber;

  StampFileException(Path path, int errorNumber) {
    super(path.toString(), null, Native.describeError(errorNumber));
    this.errorNumber = errorNumber;
  }

  /** Returns whether an event was refused because of a full buffer. The writer stays usable. */
  public boolean isBufferFull() {
    return errorNumber == Native.getBufferFullErrorNumber();
  }
}
