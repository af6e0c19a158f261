//! HTTP/2's frames (RFC 9113, sections 4 and 6): finds them in a client's bytes, and writes the server's.
//!
//! [`FrameReader`] checks everything that can be checked without knowing the state of a stream.

use crate::config::MAX_HEADER_BLOCK;

/// What a client sends before its first frame.
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

/// The size of a frame's head.
const HEAD_BYTES: usize = 9;

/// The largest payload that every client accepts. The server sends none larger.
pub const MAX_SENT_PAYLOAD: usize = 16 << 10;

/// The types of frame.
pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const PRIORITY: u8 = 2;
pub const RST_STREAM: u8 = 3;
pub const SETTINGS: u8 = 4;
pub const PUSH_PROMISE: u8 = 5;
pub const PING: u8 = 6;
pub const GOAWAY: u8 = 7;
pub const WINDOW_UPDATE: u8 = 8;
pub const CONTINUATION: u8 = 9;

/// The flags of frames.
pub const END_STREAM: u8 = 0x1;
pub const ACK: u8 = 0x1;
pub const END_HEADERS: u8 = 0x4;
pub const PADDED: u8 = 0x8;
pub const HAS_PRIORITY: u8 = 0x20;

/// The settings that the server reads or sends.
pub const ENABLE_PUSH: u16 = 2;
pub const MAX_CONCURRENT_STREAMS: u16 = 3;
pub const INITIAL_WINDOW_SIZE: u16 = 4;
pub const MAX_FRAME_SIZE: u16 = 5;
pub const MAX_HEADER_LIST_SIZE: u16 = 6;

/// The largest flow control window, and the largest stream ID.
pub const MAX_WINDOW: u32 = (1 << 31) - 1;

/// Why a stream or a connection ends. The numbers are the protocol's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorCode {
    NoError = 0,
    Protocol = 1,
    Internal = 2,
    FlowControl = 3,
    StreamClosed = 5,
    FrameSize = 6,
    RefusedStream = 7,
    Compression = 9,
    /// The protocol's `ENHANCE_YOUR_CALM`. It is given only for a header block that is too large.
    Excessive = 11,
}

/// Something that a client has sent.
#[derive(Debug, PartialEq, Eq)]
pub enum Frame<'a> {
    /// A `DATA` frame, or as much of one as has arrived. `padding` also counts toward the windows.
    Data {
        stream: u32,
        bytes: &'a [u8],
        padding: usize,
        ends: bool,
    },
    /// A whole header block.
    Headers {
        stream: u32,
        block: &'a [u8],
        ends: bool,
    },
    Reset {
        stream: u32,
    },
    /// Settings, which are all valid. This is the new initial window, if they have one.
    Settings {
        initial_window: Option<u32>,
    },
    Ping(&'a [u8]),
    /// `stream` is 0 for the connection's window.
    WindowUpdate {
        stream: u32,
        bytes: u32,
    },
    /// A frame that needs no action, such as an acknowledgment or one of an unknown type.
    Ignored {
        kind: u8,
    },
}

#[derive(Clone, Copy)]
struct Head {
    length: usize,
    kind: u8,
    flags: u8,
    stream: u32,
}

impl Head {
    /// Whether the payload is passed on as it arrives, and not gathered first.
    fn is_streamed(self) -> bool {
        self.kind == DATA && self.flags & PADDED == 0 && self.length > 0
    }
}

/// An incremental parser of one connection's frames.
pub struct FrameReader {
    max_frame: usize,
    /// What has yet to arrive of the preface.
    preface: &'static [u8],
    has_settings: bool,
    /// The `DATA` frame that is arriving, with the length that is left.
    data: Option<Head>,
    /// The start of any other frame, or of a head.
    partial: Vec<u8>,
    /// The `HEADERS` frame whose block is being continued, and the block so far.
    continued: Option<(Head, Vec<u8>)>,
}

type Result<T> = std::result::Result<T, ErrorCode>;

impl FrameReader {
    /// A reader at the start of a connection, for payloads of at most `max_frame` bytes.
    pub fn new(max_frame: u32) -> Self {
        Self {
            max_frame: max_frame as usize,
            preface: PREFACE,
            has_settings: false,
            data: None,
            partial: Vec::new(),
            continued: None,
        }
    }

    /// Whether the client has sent its preface and its first settings.
    pub fn has_begun(&self) -> bool {
        self.has_settings
    }

    /// Reads the connection's next bytes. After an error, the connection must be closed.
    #[inline]
    pub fn read(
        &mut self,
        mut input: &[u8],
        mut visit: impl FnMut(Frame) -> Result<()>,
    ) -> Result<()> {
        if !self.preface.is_empty() {
            let arrived = take(&mut input, self.preface.len());
            let rest = self.preface.strip_prefix(arrived);
            self.preface = rest.ok_or(ErrorCode::Protocol)?;
        }
        while !input.is_empty() {
            if let Some(mut head) = self.data.take() {
                let bytes = take(&mut input, head.length);
                head.length -= bytes.len();
                self.data = (head.length > 0).then_some(head);
                visit(Frame::Data {
                    stream: head.stream,
                    bytes,
                    padding: 0,
                    ends: head.length == 0 && head.flags & END_STREAM != 0,
                })?;
                continue;
            }
            if self.partial.is_empty()
                && let Some((head, rest)) = input.split_first_chunk()
            {
                let head = self.check(head)?;
                if head.is_streamed() {
                    self.data = Some(head);
                    input = rest;
                    continue;
                } else if let Some((payload, rest)) = rest.split_at_checked(head.length) {
                    self.on_whole(head, payload, &mut visit)?;
                    input = rest;
                    continue;
                }
            }
            self.gather(&mut input, &mut visit)?;
        }
        Ok(())
    }

    /// Takes more of a frame that does not arrive in one piece.
    #[cold]
    fn gather(
        &mut self,
        input: &mut &[u8],
        visit: &mut impl FnMut(Frame) -> Result<()>,
    ) -> Result<()> {
        let missing = HEAD_BYTES.saturating_sub(self.partial.len());
        self.partial.extend_from_slice(take(input, missing));
        let Some(head) = self.partial.first_chunk() else {
            return Ok(());
        };
        let head = self.check(head)?;
        if head.is_streamed() {
            self.data = Some(head);
            self.partial = Vec::new();
            return Ok(());
        }
        let missing = HEAD_BYTES + head.length - self.partial.len();
        self.partial.reserve_exact(missing);
        self.partial.extend_from_slice(take(input, missing));
        if self.partial.len() < HEAD_BYTES + head.length {
            return Ok(());
        }
        let whole = std::mem::take(&mut self.partial);
        self.on_whole(head, &whole[HEAD_BYTES..], visit)
    }

    /// Parses a frame's head, and checks that such a frame may come now.
    #[inline(always)]
    fn check(&self, &[a, b, c, kind, flags, ref stream @ ..]: &[u8; HEAD_BYTES]) -> Result<Head> {
        let head = Head {
            length: u32::from_be_bytes([0, a, b, c]) as usize,
            kind,
            flags,
            stream: u32::from_be_bytes(*stream) & MAX_WINDOW,
        };
        let is_in_order = match &self.continued {
            Some((first, _)) => kind == CONTINUATION && head.stream == first.stream,
            None if self.has_settings => kind != CONTINUATION && kind != PUSH_PROMISE,
            None => kind == SETTINGS && flags & ACK == 0,
        };
        let has_right_stream = match kind {
            DATA | HEADERS | PRIORITY | RST_STREAM => head.stream != 0,
            SETTINGS | PING | GOAWAY => head.stream == 0,
            _ => true,
        };
        let has_right_size = match kind {
            PRIORITY => head.length == 5,
            RST_STREAM | WINDOW_UPDATE => head.length == 4,
            SETTINGS if flags & ACK != 0 => head.length == 0,
            SETTINGS => head.length.is_multiple_of(6),
            PING => head.length == 8,
            GOAWAY => head.length >= 8,
            _ => true,
        };
        let block = self.continued.as_ref().map_or(0, |it| it.1.len());
        if !is_in_order || !has_right_stream {
            Err(ErrorCode::Protocol)
        } else if head.length > self.max_frame || !has_right_size {
            Err(ErrorCode::FrameSize)
        } else if matches!(kind, HEADERS | CONTINUATION) && block + head.length > MAX_HEADER_BLOCK {
            Err(ErrorCode::Excessive)
        } else {
            Ok(head)
        }
    }

    fn on_whole(
        &mut self,
        head: Head,
        payload: &[u8],
        visit: &mut impl FnMut(Frame) -> Result<()>,
    ) -> Result<()> {
        let Head { kind, stream, .. } = head;
        let ends = head.flags & END_STREAM != 0;
        let ends_headers = head.flags & END_HEADERS != 0;
        match kind {
            DATA => {
                let bytes = without_padding(head, payload)?;
                let padding = payload.len() - bytes.len();
                visit(Frame::Data {
                    stream,
                    bytes,
                    padding,
                    ends,
                })
            }
            HEADERS => {
                let skipped = if head.flags & HAS_PRIORITY == 0 { 0 } else { 5 };
                let block = without_padding(head, payload)?.get(skipped..);
                let block = block.ok_or(ErrorCode::Protocol)?;
                if ends_headers {
                    return visit(Frame::Headers {
                        stream,
                        block,
                        ends,
                    });
                }
                self.continued = Some((head, block.to_vec()));
                Ok(())
            }
            CONTINUATION => {
                let (first, mut block) = self.continued.take().ok_or(ErrorCode::Protocol)?;
                block.extend_from_slice(payload);
                if ends_headers {
                    return visit(Frame::Headers {
                        stream,
                        block: &block,
                        ends: first.flags & END_STREAM != 0,
                    });
                }
                self.continued = Some((first, block));
                visit(Frame::Ignored { kind })
            }
            RST_STREAM => visit(Frame::Reset { stream }),
            SETTINGS if head.flags & ACK == 0 => {
                self.has_settings = true;
                let initial_window = read_settings(payload)?;
                visit(Frame::Settings { initial_window })
            }
            PING if head.flags & ACK == 0 => visit(Frame::Ping(payload)),
            WINDOW_UPDATE => {
                let bytes = payload.first_chunk().ok_or(ErrorCode::FrameSize)?;
                let bytes = u32::from_be_bytes(*bytes) & MAX_WINDOW;
                visit(Frame::WindowUpdate { stream, bytes })
            }
            _ => visit(Frame::Ignored { kind }),
        }
    }
}

fn take<'a>(bytes: &mut &'a [u8], at_most: usize) -> &'a [u8] {
    let (taken, rest) = bytes.split_at(at_most.min(bytes.len()));
    *bytes = rest;
    taken
}

fn without_padding(head: Head, payload: &[u8]) -> Result<&[u8]> {
    if head.flags & PADDED == 0 {
        return Ok(payload);
    }
    let (&padding, rest) = payload.split_first().ok_or(ErrorCode::Protocol)?;
    let length = rest.len().checked_sub(padding.into());
    Ok(&rest[..length.ok_or(ErrorCode::Protocol)?])
}

/// Checks a client's settings, and returns the last initial window among them. The others do not
/// matter to a server that opens no stream, compresses no header and sends no large frame.
fn read_settings(payload: &[u8]) -> Result<Option<u32>> {
    let mut initial_window = None;
    for &[high, low, ref value @ ..] in payload.as_chunks::<6>().0 {
        match (u16::from_be_bytes([high, low]), u32::from_be_bytes(*value)) {
            (INITIAL_WINDOW_SIZE, value @ ..=MAX_WINDOW) => initial_window = Some(value),
            (INITIAL_WINDOW_SIZE, _) => return Err(ErrorCode::FlowControl),
            (ENABLE_PUSH, 2..) | (MAX_FRAME_SIZE, ..0x4000 | 0x100_0000..) => {
                return Err(ErrorCode::Protocol);
            }
            _ => {}
        }
    }
    Ok(initial_window)
}

/// Appends a frame to `out`.
#[inline]
pub fn write(out: &mut Vec<u8>, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
    let [_, a, b, c] = (payload.len() as u32).to_be_bytes();
    let [d, e, f, g] = stream.to_be_bytes();
    out.extend_from_slice(&[a, b, c, kind, flags, d, e, f, g]);
    out.extend_from_slice(payload);
}

/// Appends the frames of a header block, which must not be empty. With `ends`, it ends its stream.
pub fn write_headers(out: &mut Vec<u8>, stream: u32, mut block: &[u8], ends: bool) {
    let mut kind = HEADERS;
    let mut flags = if ends { END_STREAM } else { 0 };
    while !block.is_empty() {
        let payload = take(&mut block, MAX_SENT_PAYLOAD);
        flags |= if block.is_empty() { END_HEADERS } else { 0 };
        write(out, kind, flags, stream, payload);
        kind = CONTINUATION;
        flags = 0;
    }
}
