package thumbnail

import (
	"bytes"
	"image"
	"image/gif"
	"image/jpeg"
	"image/png"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/image/bmp"
	"golang.org/x/image/tiff"
)

func TestPicturesShrinkAndTheRestAreRefused(t *testing.T) {
	const exif = "\xff\xe1\x00\x0aExif\x00\x00up"
	var photo, strip bytes.Buffer
	require.NoError(t, jpeg.Encode(&photo, image.NewGray(image.Rect(0, 0, 50, 1000)), nil))
	require.NoError(t, tiff.Encode(&strip, image.NewNRGBA(image.Rect(0, 0, 5000, 1)), nil))
	for _, c := range []struct {
		file          string
		width, height int
	}{
		{"\xff\xd8" + exif + photo.String()[2:], 24, 480},
		{"8BPS....8BIM\x04\x0c" + strings.Repeat("\x00", 34) + photo.String() + "layers", 24, 480},
		{strip.String(), 480, 1},
		{photo.String()[:400], 0, 0},
		{"GIF89a\xff\xff\xff\xff\x00\x00\x00", 0, 0},
		{"", 0, 0},
	} {
		made, err := NewMaker().Of(t.Context(), "key", io.NewSectionReader(strings.NewReader(c.file), 0, int64(len(c.file))), Small)
		config, _, _ := image.DecodeConfig(bytes.NewReader(made))
		require.Equal(t, []any{c.width, c.height, c.width == 0}, []any{config.Width, config.Height, err != nil})
		require.Equal(t, strings.Contains(c.file, exif), bytes.Contains(made, []byte(exif)))
	}
}

func FuzzThumbnail(f *testing.F) {
	for _, encode := range []func(io.Writer, image.Image) error{
		png.Encode, bmp.Encode,
		func(w io.Writer, m image.Image) error { return jpeg.Encode(w, m, nil) },
		func(w io.Writer, m image.Image) error { return gif.Encode(w, m, nil) },
		func(w io.Writer, m image.Image) error { return tiff.Encode(w, m, nil) },
	} {
		var file bytes.Buffer
		require.NoError(f, encode(&file, image.NewNRGBA(image.Rect(0, 0, 3, 2))))
		f.Add(file.String())
		f.Add("8BPS8BIM\x04\x0c" + strings.Repeat("\x00", 34) + file.String())
		f.Add("\xff\xd8\xff\xe1\x00\x07Exif\x00" + file.String()[2:])
	}
	f.Add("RIFF\x1a\x00\x00\x00WEBPVP8L\x0d\x00\x00\x00\x2f\x00\x00\x00\x10\x07\x10\x11\x11\x88\x88\xfe\x07\x00")
	f.Fuzz(func(t *testing.T, file string) {
		made, err := NewMaker().Of(t.Context(), "key", io.NewSectionReader(strings.NewReader(file), 0, int64(len(file))), Small)
		if err != nil {
			require.ErrorIs(t, err, ErrNone)
			return
		}
		config, _, err := image.DecodeConfig(bytes.NewReader(made))
		require.NoError(t, err)
		require.LessOrEqual(t, max(config.Width, config.Height), int(Small))
	})
}
