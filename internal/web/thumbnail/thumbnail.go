// Package thumbnail makes small pictures of large ones, within a fixed amount of memory.
package thumbnail

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"image"
	_ "image/gif" // Each of these registers its format.
	"image/jpeg"
	"image/png"
	"io"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	_ "golang.org/x/image/bmp"
	"golang.org/x/image/draw"
	_ "golang.org/x/image/tiff"
	_ "golang.org/x/image/webp"
	"golang.org/x/sync/semaphore"

	"vouch/internal/rpc"
)

// Size is a picture's longer side, in pixels.
type Size int

// The sizes for a listing, and for a format that browsers cannot show.
const Small, Large Size = 480, 2000

const (
	// MaxBytes is the largest file that is decoded.
	MaxBytes = 128 << 20
	// maxPixels bounds one picture, and all that are being decoded together.
	maxPixels = 80_000_000
	headBytes = 1 << 20
	// The cache has so many, of at most this size.
	kept, keptBytes = 1024, 128 << 10
)

// ErrNone is for a file that is no picture of a known format, or is too large.
var ErrNone = rpc.Errorf(rpc.NotFound, "that file has no preview")

// Maker remembers the latest.
type Maker struct {
	turns, pixels *semaphore.Weighted
	made          *lru.Cache[string, []byte]
}

// NewMaker returns one.
func NewMaker() *Maker {
	made, _ := lru.New[string, []byte](kept) // It fails only on a size below one.
	return &Maker{semaphore.NewWeighted(8), semaphore.NewWeighted(maxPixels), made}
}

// Of returns a JPEG or a PNG of a file. key must change with its bytes.
func (m *Maker) Of(ctx context.Context, key string, file *io.SectionReader, size Size) ([]byte, error) {
	key = fmt.Sprint(key, " ", size)
	if made, known := m.made.Get(key); known {
		return made, nil
	}
	if err := m.turns.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer m.turns.Release(1)
	head, err := io.ReadAll(io.NewSectionReader(file, 0, headBytes))
	if err != nil {
		return nil, err
	} else if own := photoshopThumbnail(head); own != nil {
		head, file = own, io.NewSectionReader(bytes.NewReader(own), 0, int64(len(own)))
	} else if file.Size() > MaxBytes {
		return nil, ErrNone
	}
	config, _, err := image.DecodeConfig(io.NewSectionReader(file, 0, file.Size()))
	pixels := int64(config.Width) * int64(config.Height)
	if err != nil || pixels <= 0 || pixels > maxPixels {
		return nil, ErrNone
	} else if err := m.pixels.Acquire(ctx, pixels); err != nil {
		return nil, err
	}
	defer m.pixels.Release(pixels)
	whole, _, err := image.Decode(file)
	if err != nil {
		return nil, ErrNone
	}
	made, err := encode(shrink(whole, int(size)), exifOf(head))
	if err == nil && len(made) <= keptBytes {
		m.made.Add(key, made)
	}
	return made, err
}

// shrink halves a picture while it can, which averages every pixel, at a fraction of a wide filter's cost.
func shrink(picture image.Image, side int) *image.RGBA {
	for {
		from := picture.Bounds()
		longer := max(from.Dx(), from.Dy())
		wanted := min(longer, max(side, longer/2))
		next := image.NewRGBA(image.Rect(0, 0, max(1, from.Dx()*wanted/longer), max(1, from.Dy()*wanted/longer)))
		if draw.ApproxBiLinear.Scale(next, next.Rect, picture, from, draw.Src, nil); wanted <= side {
			return next
		}
		picture = next
	}
}

func encode(picture *image.RGBA, exif []byte) ([]byte, error) {
	var out bytes.Buffer
	if !picture.Opaque() {
		err := png.Encode(&out, picture)
		return out.Bytes(), err
	}
	err := jpeg.Encode(&out, picture, &jpeg.Options{Quality: 85})
	return slices.Concat(out.Next(2), exif, out.Bytes()), err
}

// exifOf returns the segment of a JPEG by which a browser turns a camera's picture upright, or nil.
func exifOf(head []byte) []byte {
	rest, isJPEG := bytes.CutPrefix(head, []byte("\xff\xd8"))
	for isJPEG && len(rest) > 4 && rest[0] == 0xff && rest[1]&0xf0 == 0xe0 {
		end := min(len(rest), 2+int(binary.BigEndian.Uint16(rest[2:])))
		if bytes.HasPrefix(rest[4:], []byte("Exif\x00")) {
			return rest[:end]
		}
		rest = rest[end:]
	}
	return nil
}

// photoshopThumbnail returns a PSD's or a PSB's bytes from its own small JPEG on, or nil.
func photoshopThumbnail(head []byte) []byte {
	const nameLengthAndHeader = 2 + 4 + 28
	if _, rest, _ := bytes.Cut(head, []byte("8BIM\x04\x0c")); bytes.HasPrefix(head, []byte("8BPS")) && len(rest) > nameLengthAndHeader {
		return rest[nameLengthAndHeader:]
	}
	return nil
}
